"""Runs Tidewater on separate machines, with its bad day, on one system or on several in turn.

    python3 tidewater.py --me a --brokers a,b,... --generators g,h,... --controllers x,y,z \
        --start UNIX_SECONDS --systems new=./hawser,old=../old/hawser,stub --bench ./hawser-bench \
        --data /mnt/disk-0/tidewater --out results warm-up,70,10000 bad-day,600,10000

Start the same command on every machine, each with its own --me. They keep step by their clocks.
A spell is NAME,SECONDS,EVENTS_A_SECOND_FOR_EACH_BROKER. Replicas move in every spell.
Each turn has a new cluster, and a folder of --out. The stub has no moves, and no bad day.

The spell named bad-day begins as every producer reconnects, and as a disk of broker 2 turns slow.
After a fifth of it, a disk of broker 3 dies. Cut broker 5's power yourself, at the printed time,
or give --kill. `hawser-bench scale-sum` adds up the generators' load.part, and tabulate.py the
brokers' node.jsonl, for the spells in spells.txt.
"""

import argparse
import json
import os
import shutil
import signal
import subprocess
import traceback
import urllib.request
from contextlib import ExitStack
from dataclasses import dataclass, replace
from pathlib import Path
from time import time

from nodes import HTTP, Node, fill_page_cache, running, sleep_until

RACKS = 10
RETENTION_S = 60
# As stock clients have it.
REQUEST_TIMEOUT_S = 30
MOVES_A_SECOND_FOR_EACH_BROKER = 5 / 150
PRODUCERS_FOR_EACH_BROKER, PRODUCERS_FOR_EACH_PARTITION = 400, 3
# From a turn's start until topics are created, and until the first spell; between two spells;
# from the last one's end until the nodes are ended; and to clear up.
SLACK_S, BRISK_SLACK_S = (30, 60, 10, 2 * REQUEST_TIMEOUT_S, 5), (12, 26, 6, 10, 4)
SLOW_BROKER, DEAD_DISK_BROKER, DEAD_BROKER = 2, 3, 5
STUB = "stub"


@dataclass
class Spell:
    name: str
    seconds: int
    rate: int
    at: int = 0

    @classmethod
    def parse(cls, text: str) -> "Spell":
        name, seconds, rate = text.split(",")
        return cls(name, int(seconds), int(rate))

    def is_bad(self) -> bool:
        return self.name == "bad-day"

    def order(self, moves_per_second: float) -> dict[str, object]:
        return {
            "name": self.name,
            "at": self.at,
            "seconds": self.seconds,
            "rate_per_broker": self.rate,
            "moves_per_second": moves_per_second,
            "victims": [SLOW_BROKER, DEAD_DISK_BROKER, DEAD_BROKER] if self.is_bad() else [],
            "stampede": self.is_bad(),
        }

    def strike(self, broker: int, pid: int, may_kill: bool) -> None:
        death = self.at + self.seconds * 3 // 10
        if broker == SLOW_BROKER:
            inject(self.at, {"fault": "slow", "delay_ms": 100})
        elif broker == DEAD_DISK_BROKER:
            inject(self.at + self.seconds // 5, {"fault": "eio"})
        elif broker == DEAD_BROKER and may_kill:
            sleep_until(death)
            os.kill(pid, signal.SIGKILL)
        elif broker == DEAD_BROKER:
            print("cut the power at", death, flush=True)


def inject(moment: int, fault: dict[str, object]) -> None:
    sleep_until(moment)
    body = json.dumps({"disk": 0} | fault).encode()
    headers = {"Content-Type": "application/json"}
    request = urllib.request.Request(f"http://{HTTP}/fault", body, headers)
    urllib.request.urlopen(request, timeout=REQUEST_TIMEOUT_S).close()


class Turn:
    """One system's, on a new cluster."""

    def __init__(self, options: argparse.Namespace, system: str, number: int, start: int) -> None:
        name, _, self.program = system.partition("=")
        self.options, self.start, self.is_stub = options, start, system == STUB
        self.node = Node(options.me, options.brokers, options.controllers)
        self.share = len(options.brokers) // len(options.generators)
        intervals = options.stub_intervals_us
        self.stub_interval_us = intervals[(number - 1) % len(intervals)]
        self.out: Path = options.out / f"{name}-{number}"
        create_s, start_s, gap_s, end_s, clear_s = BRISK_SLACK_S if options.brisk else SLACK_S
        self.spells: list[Spell] = []
        at = start + start_s
        for spell in options.spells:
            if not (self.is_stub and spell.is_bad()):
                self.spells.append(replace(spell, at=at))
                at += spell.seconds + gap_s
        self.create, self.end = start + create_s, at - gap_s + end_s
        self.next_start = self.end + clear_s

    def times(self) -> str:
        return ",".join(f"{it.name}={it.at}+{it.seconds}" for it in self.spells)

    def take(self) -> None:
        self.out.mkdir(parents=True, exist_ok=True)
        (self.out / "spells.txt").write_text(self.times())
        sleep_until(self.start)
        if not self.node.id:
            self.generate()
        elif self.node.is_broker or not self.is_stub:
            self.serve()

    def serve(self) -> None:
        node, options, data, out = self.node, self.options, self.options.data, self.out
        disks = [data / f"disk-{it}" for it in range(options.disks if node.is_broker else 1)]
        with ExitStack() as stack:
            data.mkdir(parents=True)
            stack.callback(shutil.rmtree, data)
            for disk in disks:
                disk.mkdir()
            log = stack.enter_context((out / "node.log").open("w"))
            if self.is_stub:
                partitions = self.share * PRODUCERS_FOR_EACH_BROKER // PRODUCERS_FOR_EACH_PARTITION
                command = [*node.stub(options.bench, disks, partitions), f"--out={out}"]
                command.append(f"--batching-interval-us={self.stub_interval_us}")
            else:
                command = node.set_up(self.program, disks, f"rack-{node.id % RACKS}", data, log)
                command += [f"--set={it}" for it in ["testing.fault_injection=true", *options.set]]
            pid = stack.enter_context(running(command, log))
            (out / "node.pid").write_text(str(pid))
            samples = stack.enter_context((out / "node.jsonl").open("w"))
            sampler = node.sampler(out / "node.pid", *([] if self.is_stub else [HTTP]))
            stack.enter_context(running(sampler, samples))
            for spell in filter(Spell.is_bad, self.spells):
                spell.strike(node.id, pid, options.kill)
            sleep_until(self.end)

    def generate(self) -> None:
        moves = 0 if self.is_stub else MOVES_A_SECOND_FOR_EACH_BROKER * self.share
        orders = "".join(json.dumps(it.order(moves)) + "\n" for it in self.spells)
        command = [
            *(self.options.bench, "scale-part", self.node.bootstrap(), str(self.share)),
            f"--retention-seconds={RETENTION_S}",
            f"--request-timeout-seconds={REQUEST_TIMEOUT_S}",
            f"--out={self.out}",
        ]
        sleep_until(self.create)
        with (self.out / "load.part").open("w") as seen:
            left_s = self.next_start - time()
            subprocess.run(
                command, input=orders, stdout=seen, text=True, check=True, timeout=left_s
            )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("me", "bench"):
        parser.add_argument(f"--{name}", required=True)
    for name in ("brokers", "generators", "controllers", "systems"):
        parser.add_argument(f"--{name}", type=lambda it: it.split(","), required=True)
    for name in ("data", "out"):
        parser.add_argument(f"--{name}", type=Path, required=True)
    parser.add_argument("--start", type=int, required=True)
    parser.add_argument("--turns", type=int, default=1, help="how often each system runs")
    parser.add_argument("--disks", type=int, default=12, help="folders on a broker's one device")
    parser.add_argument("--brisk", action="store_true", help="short pauses, for small clusters")
    parser.add_argument(
        "--kill", action="store_true", help="kills broker 5, for want of a power cut"
    )
    parser.add_argument("--set", action="append", default=[], help="KEY=VALUE, for Hawser's nodes")
    parser.add_argument(
        "--stub-intervals-us",
        type=lambda it: it.split(","),
        default="0",
        help="the stub's batching interval in each turn; the best one gives the limit",
    )
    parser.add_argument("spells", type=Spell.parse, nargs="+")
    options = parser.parse_args()
    turns, start = [], options.start
    for number in range(1, options.turns + 1):
        for system in options.systems:
            turns.append(Turn(options, system, number, start))
            start = turns[-1].next_start
            print(turns[-1].out.name, turns[-1].times(), "ends at", start, flush=True)
    if options.me in options.brokers:
        options.data.parent.mkdir(parents=True, exist_ok=True)
        fill_page_cache(options.data.parent)
    failures = 0
    for turn in turns:
        try:
            turn.take()
        except (OSError, subprocess.SubprocessError):
            # The other machines go on, and need this one for the next turn.
            traceback.print_exc()
            failures += 1
    print(failures, "of", len(turns), "turns failed on this machine", flush=True)
    raise SystemExit(failures > 0)


if __name__ == "__main__":
    main()
