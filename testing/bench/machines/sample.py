"""Prints what one machine of a cluster has counted, as a line of JSON every two seconds.

    python3 sample.py PID_FILE ECHO_PORT NEIGHBOUR [HTTP_ADDRESS] > machine.jsonl

It also answers echoes on ECHO_PORT, and times its own to that port of NEIGHBOUR: they show what
the network and the machines' queues cost any program. tabulate.py reads the output.
"""

import json
import os
import re
import socket
import socketserver
import sys
import threading
import time
import urllib.request
import zlib
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

INTERVAL_S = 2
ECHO_INTERVAL_S = 0.05
KEPT_METRICS = re.compile(
    r"hawser_(commit_wait_seconds|disk_fsync_wait_seconds|request_seconds.*Produce|client_requests_delayed"
    r"|(records|bytes)_appended|broker_step|peer_sent|disk_journal_bytes|replicas_backfilling"
    r"|partitions_(led|under)|cluster_(partitions_|moves|slow_disk))"
)


class Echo(socketserver.BaseRequestHandler):
    def handle(self) -> None:
        with suppress(ConnectionError):
            while byte := self.request.recv(1):
                self.request.send(byte)


def time_echoes(address: tuple[str, int], times_ms: list[float]) -> None:
    while True:
        try:
            with socket.create_connection(address) as link:
                link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                while True:
                    began = time.monotonic()
                    link.send(b"?")
                    if not link.recv(1):
                        break
                    times_ms.append(round((time.monotonic() - began) * 1e3, 1))
                    time.sleep(ECHO_INTERVAL_S)
        except OSError:
            time.sleep(1)


def threads(pid_file: Path) -> dict[str, list[float]]:
    """For each kind of thread, the seconds that it has run, and has waited for a core."""
    kinds: dict[str, list[float]] = defaultdict(lambda: [0.0, 0.0])
    try:
        for task in Path("/proc", pid_file.read_text().strip(), "task").iterdir():
            kind = kinds[re.sub(r"[-\d\s]+$", "", (task / "comm").read_text())]
            for place, nanoseconds in enumerate((task / "schedstat").read_text().split()[:2]):
                kind[place] = round(kind[place] + int(nanoseconds) / 1e9, 3)
    except OSError:
        return {}
    return kinds


def metrics(address: str) -> dict[str, float]:
    """Summed over all labels but a histogram's bound."""
    sums: dict[str, float] = defaultdict(float)
    try:
        with urllib.request.urlopen(f"http://{address}/metrics", timeout=1) as answer:
            text = answer.read().decode()
    except OSError:
        return {}
    for line in filter(KEPT_METRICS.match, text.splitlines()):
        series, value = line.rsplit(" ", 1)
        bound = re.search(r'le="([^"]+)"', series)
        name = series.split("{")[0].removeprefix("hawser_")
        sums[f"{name} {bound[1]}" if bound else name] += float(value)
    return sums


def rows(path: str) -> list[list[str]]:
    return [line.replace(":", " ").split() for line in Path(path).read_text().splitlines()]


def probe_us() -> float:
    """The CPU time of a fixed piece of work, by which processors can be compared."""
    began = time.thread_time()
    zlib.crc32(bytes(1 << 20))
    return round((time.thread_time() - began) * 1e6)


def machine() -> dict[str, object]:
    names = "user nice system idle iowait irq softirq steal".split()
    ticks = map(int, rows("/proc/stat")[0][1:9])
    devices = [it for it in rows("/proc/diskstats") if re.fullmatch(r"[sv]d.|nvme\d+n\d+", it[2])]
    links = [it for it in rows("/proc/net/dev")[2:] if it[0] != "lo"]
    tcp = dict(zip(*(it for it in rows("/proc/net/snmp") if it[0] == "Tcp"), strict=True))
    return {
        "cores": os.cpu_count(),
        "cpu": {name: it / os.sysconf("SC_CLK_TCK") for name, it in zip(names, ticks, strict=True)},
        "written_bytes": sum(int(it[9]) * 512 for it in devices),
        "writes": sum(int(it[7]) for it in devices),
        "device_busy_s": max(int(it[12]) / 1e3 for it in devices),
        "sent_bytes": max(int(it[9]) for it in links),
        "resent_segments": int(tcp["RetransSegs"]),
        "probe_us": probe_us(),
    }


def main(pid_file: str, port: str, neighbour: str, http: str | None = None) -> None:
    socketserver.ThreadingTCPServer.allow_reuse_address = True
    server = socketserver.ThreadingTCPServer(("", int(port)), Echo)
    server.daemon_threads = True
    echoes_ms: list[float] = []
    threading.Thread(target=server.serve_forever, daemon=True).start()
    arguments = ((neighbour, int(port)), echoes_ms)
    threading.Thread(target=time_echoes, args=arguments, daemon=True).start()
    while True:
        time.sleep(INTERVAL_S - time.time() % INTERVAL_S)
        sample = {
            "time": round(time.time(), 2),
            **machine(),
            "threads": threads(Path(pid_file)),
            "metrics": metrics(http) if http else {},
            "echoes_ms": [echoes_ms.pop() for _ in range(len(echoes_ms))],
        }
        print(json.dumps(sample, separators=(",", ":")), flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
