"""Prints where the brokers' time went in some spells, from what sample.py wrote on each machine.

    python3 tabulate.py NAME=START+SECONDS,... broker-1.jsonl broker-2.jsonl ...

START is in Unix seconds. A broker that was not sampled at both ends of a spell is left out of it.
"""

import json
import sys
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from statistics import correlation, mean
from typing import Any

Sample = dict[str, Any]
# Threads that use less of a core than this get no row.
LEAST_CORES = 0.01
BUSY = ("user", "nice", "system", "irq", "softirq")


def quantile(values: list[float], share: float) -> float:
    return sorted(values)[min(int(len(values) * share), len(values) - 1)] if values else 0


@dataclass
class Broker:
    """One machine over one spell."""

    name: str
    samples: list[Sample]

    def rate(self, read: Callable[[Sample], float]) -> float:
        first, last = self.samples[0], self.samples[-1]
        return float((read(last) - read(first)) / (last["time"] - first["time"]))

    def metric(self, name: str) -> float:
        return self.rate(lambda it: it["metrics"].get(name, 0))

    def cores(self, *states: str) -> float:
        return self.rate(lambda it: sum(it["cpu"][state] for state in states))

    def thread(self, kind: str, place: int) -> float:
        return self.rate(lambda it: it["threads"].get(kind, [0, 0])[place])

    def running(self) -> float:
        return sum(self.thread(kind, 0) for kind in self.samples[-1]["threads"])

    def mean_ms(self, name: str) -> float:
        return self.metric(f"{name}_sum") / max(self.metric(f"{name}_count"), 1e-9) * 1e3

    def share_over(self, name: str, bound: str) -> float:
        return 1 - self.metric(f"{name}_bucket {bound}") / max(self.metric(f"{name}_count"), 1e-9)

    def echo_ms(self, share: float) -> float:
        return quantile([ms for it in self.samples[1:] for ms in it["echoes_ms"]], share)

    def wait_ms(self) -> float:
        return self.mean_ms("request_seconds")


Figure = Callable[[Broker], float]
CAUSES: dict[str, Figure] = {
    "events led, thousands a second": lambda it: it.metric("records_appended_total") / 1e3,
    "cores stolen by the host": lambda it: it.cores("steal"),
    "cores of the broker": Broker.running,
    "cores of the kernel's threads and others": lambda it: it.cores(*BUSY) - it.running(),
    "cores idle": lambda it: it.cores("idle", "iowait"),
    "the processor's time for fixed work, us": lambda it: mean(s["probe_us"] for s in it.samples),
    "a disk's write until fsynced, mean ms": lambda it: it.mean_ms("disk_fsync_wait_seconds"),
    "a bare echo, median ms": lambda it: it.echo_ms(0.5),
}
FIGURES: dict[str, Figure] = {
    "Produce in the broker, mean ms": Broker.wait_ms,
    "of those over 100 ms, %": lambda it: it.share_over("request_seconds", "0.1") * 100,
    "append to commit, mean ms": lambda it: it.mean_ms("commit_wait_seconds"),
    **CAUSES,
    "a bare echo, p99 ms": lambda it: it.echo_ms(0.99),
    "requests held by admission, a second": lambda it: it.metric("client_requests_delayed_total"),
    "steps a second": lambda it: it.metric("broker_steps_total"),
    "messages to peers, a second": lambda it: it.metric("peer_sent_messages_total"),
    "sent, MB/s": lambda it: it.rate(lambda s: s["sent_bytes"]) / 1e6,
    "written, MB/s": lambda it: it.rate(lambda s: s["written_bytes"]) / 1e6,
    "device busy, %": lambda it: it.rate(lambda s: s["device_busy_s"]) * 100,
}


def thread_figure(kind: str, place: int) -> Figure:
    return lambda it: it.thread(kind, place)


def thread_figures(brokers: list[Broker]) -> dict[str, Figure]:
    kinds = sorted({kind for it in brokers for kind in it.samples[-1]["threads"]})
    return {
        f"`{kind}` threads: cores {state}": thread_figure(kind, place)
        for kind in kinds
        if mean(it.thread(kind, 0) for it in brokers) >= LEAST_CORES
        for place, state in enumerate(["running", "waiting for a core"])
    }


def row(*cells: object) -> None:
    print("|", " | ".join(f"{it:.4g}" if isinstance(it, float) else str(it) for it in cells), "|")


def tabulate(spell: str, brokers: list[Broker]) -> None:
    brokers.sort(key=Broker.wait_ms)
    edge = len(brokers) * 9 // 10
    waits = [it.wait_ms() for it in brokers]
    print(f"\n## {spell}: {len(brokers)} brokers\n")
    print(f"Ranked by Produce's mean wait. The last are {[it.name for it in brokers[edge:]]}.\n")
    row("", "median", "90%", "highest", "mean of the first 90%", "of the last", "correlation")
    row(*["---"] * 7)
    for name, figure in (FIGURES | thread_figures(brokers)).items():
        values = [round(figure(it), 3) for it in brokers]
        is_tied = name in CAUSES and len(set(values)) > 1 and len(set(waits)) > 1
        tie = round(correlation(values, waits), 2) if is_tied else ""
        spread = [quantile(values, share) for share in (0.5, 0.9, 1)]
        row(name, *spread, mean(values[:edge]), mean(values[edge:]), tie)


def main(spells: str, *files: str) -> None:
    machines = {it: list(map(json.loads, Path(it).read_text().splitlines())) for it in files}
    for spell in spells.split(","):
        name, times = spell.split("=")
        start, seconds = map(int, times.split("+"))
        brokers = []
        for file, samples in machines.items():
            # A stub has threads, but never metrics.
            wanted = "metrics" if any(it["metrics"] for it in samples) else "threads"
            within = [it for it in samples if 0 <= it["time"] - start <= seconds and it[wanted]]
            if within and within[-1]["time"] - within[0]["time"] > seconds * 0.7:
                brokers.append(Broker(Path(file).stem, within))
        tabulate(name, brokers)


if __name__ == "__main__":
    main(*sys.argv[1:])
