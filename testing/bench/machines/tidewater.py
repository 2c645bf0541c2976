"""Runs Tidewater on separate machines, with its bad day.

    python3 tidewater.py --me a --brokers a,b,... --generators g,h,... --controllers x,y,z \
        --start UNIX_SECONDS --hawser ./hawser --bench ./hawser-bench --data /mnt/disk-0/tidewater \
        --out results warm-up,70,10000 bad-day,600,10000

Start the same command on every machine, each with its own --me. They keep step by their clocks.
A spell is NAME,SECONDS,EVENTS_A_SECOND_FOR_EACH_BROKER. Replicas move in every spell.

The spell named bad-day begins as every producer reconnects, and as a disk of broker 2 turns slow.
After a fifth of it, a disk of broker 3 dies. Cut broker 5's power yourself, at the printed time.
`hawser-bench scale-sum` adds up the generators' load.part, and tabulate.py the brokers' node.jsonl.
"""

import argparse
import json
import shutil
import subprocess
import urllib.request
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

from nodes import HTTP, Node, fill_page_cache, running, sleep_until

RACKS = 10
RETENTION_S = 60
# As stock clients have it.
REQUEST_TIMEOUT_S = 30
MOVES_A_SECOND_FOR_EACH_BROKER = 5 / 150
# From the start until topics are created, and until the first spell; between two spells.
CREATE_S, START_S, GAP_S = 30, 60, 10
SLOW_BROKER, DEAD_DISK_BROKER, DEAD_BROKER = 2, 3, 5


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

    def order(self, share: int) -> dict[str, object]:
        return {
            "name": self.name,
            "at": self.at,
            "seconds": self.seconds,
            "rate_per_broker": self.rate,
            "moves_per_second": MOVES_A_SECOND_FOR_EACH_BROKER * share,
            "victims": [SLOW_BROKER, DEAD_DISK_BROKER, DEAD_BROKER] if self.is_bad() else [],
            "stampede": self.is_bad(),
        }

    def strike(self, broker: int) -> None:
        if broker == SLOW_BROKER:
            inject(self.at, {"fault": "slow", "delay_ms": 100})
        elif broker == DEAD_DISK_BROKER:
            inject(self.at + self.seconds // 5, {"fault": "eio"})
        elif broker == DEAD_BROKER:
            print("cut the power at", self.at + self.seconds * 3 // 10, flush=True)


def inject(moment: int, fault: dict[str, object]) -> None:
    sleep_until(moment)
    body = json.dumps({"disk": 0} | fault).encode()
    headers = {"Content-Type": "application/json"}
    urllib.request.urlopen(urllib.request.Request(f"http://{HTTP}/fault", body, headers)).close()


def serve(node: Node, options: argparse.Namespace, spells: list[Spell]) -> None:
    data, out = options.data, options.out
    disks = [data / f"disk-{it}" for it in range(options.disks if node.is_broker else 1)]
    with ExitStack() as stack:
        data.mkdir(parents=True)
        stack.callback(shutil.rmtree, data)
        for disk in disks:
            disk.mkdir()
        log = stack.enter_context((out / "node.log").open("w"))
        command = node.set_up(options.hawser, disks, f"rack-{node.id % RACKS}", data, log)
        pid = stack.enter_context(running([*command, "--set=testing.fault_injection=true"], log))
        (out / "node.pid").write_text(str(pid))
        samples = stack.enter_context((out / "node.jsonl").open("w"))
        stack.enter_context(running(node.sampler(out / "node.pid", HTTP), samples))
        if node.is_broker:
            fill_page_cache(data.parent)
        for spell in filter(Spell.is_bad, spells):
            spell.strike(node.id)
        sleep_until(spells[-1].at + spells[-1].seconds + 2 * REQUEST_TIMEOUT_S)


def generate(node: Node, options: argparse.Namespace, spells: list[Spell]) -> None:
    share = len(node.brokers) // len(options.generators)
    orders = "".join(json.dumps(it.order(share)) + "\n" for it in spells)
    command = [
        *(options.bench, "scale-part", node.bootstrap(), str(share)),
        f"--retention-seconds={RETENTION_S}",
        f"--request-timeout-seconds={REQUEST_TIMEOUT_S}",
    ]
    sleep_until(options.start + CREATE_S)
    with (options.out / "load.part").open("w") as seen:
        subprocess.run(command, input=orders, stdout=seen, text=True, check=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("me", "hawser", "bench"):
        parser.add_argument(f"--{name}", required=True)
    for name in ("brokers", "generators", "controllers"):
        parser.add_argument(f"--{name}", type=lambda it: it.split(","), required=True)
    for name in ("data", "out"):
        parser.add_argument(f"--{name}", type=Path, required=True)
    parser.add_argument("--start", type=int, required=True)
    parser.add_argument("--disks", type=int, default=2, help="folders on a broker's one device")
    parser.add_argument("spells", type=Spell.parse, nargs="+")
    options = parser.parse_args()
    at = options.start + START_S
    for spell in options.spells:
        spell.at, at = at, at + spell.seconds + GAP_S
        print(f"{spell.name}={spell.at}+{spell.seconds}", flush=True)
    node = Node(options.me, options.brokers, options.controllers)
    options.out.mkdir(parents=True, exist_ok=True)
    sleep_until(options.start)
    (serve if node.id else generate)(node, options, options.spells)


if __name__ == "__main__":
    main()
