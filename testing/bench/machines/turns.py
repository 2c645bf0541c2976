"""Runs the fleet on separate machines, on several systems in turn, each on a new cluster.

    python3 turns.py --me a --brokers a,b,c,d,e,f --generators g,h,i --start UNIX_SECONDS \
        --bench ./hawser-bench --data /mnt/disk-0/turns --out results \
        new,./hawser,120,200000 old,../old/hawser,120,200000 kafka,jars,120,40000

Start the same command on every machine, each with its own --me. They keep step by their clocks.
The first three generators also run the controllers. --data is emptied before and after each turn.

A turn is NAME,PROGRAM,SECONDS,RATE[+RATE...][,KEY=VALUE...]. PROGRAM is a build of hawser, a folder
of Kafka's jars, or `stub`. The first generator's NAME.txt has the figures.
"""

import argparse
import shutil
import subprocess
import tempfile
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from typing import IO

from nodes import HTTP, Node, fill_page_cache, running, sleep_until

CONTROLLERS = 3
RETENTION_S = 45
FLEET_PARTITIONS = 800
# From a turn's start until the load's; beyond the measured part of each rate; after the last one.
START_S, RATE_SLACK_S, END_S = 22, 4, 12
KAFKA_CLUSTER_ID = "aGF3c2VyLXMtcml2YWwtMQ"
# With ../kafka.properties, this is the scorecard's tuning.
KAFKA_JVM = (
    "-XX:+UseG1GC -XX:MaxGCPauseMillis=20 -XX:InitiatingHeapOccupancyPercent=35 "
    "-XX:+ExplicitGCInvokesConcurrent -XX:MaxInlineLevel=15"
)
HERE = Path(__file__).parent


@dataclass
class Turn:
    name: str
    program: str
    seconds: int
    rates: list[str]
    settings: list[str]

    @classmethod
    def parse(cls, text: str) -> "Turn":
        name, program, seconds, rates, *settings = text.split(",")
        return cls(name, program, int(seconds), rates.split("+"), settings)

    def is_kafka(self) -> bool:
        return Path(self.program).is_dir()

    def warm_up_s(self) -> int:
        """On four cores, Kafka still grows faster after the 40 s that it needs on many."""
        return 100 if self.is_kafka() else 10

    def length_s(self) -> int:
        """A warm-up overruns, since it waits for the last answers of each of its spells."""
        measured_s = len(self.rates) * (self.seconds + RATE_SLACK_S)
        return START_S + self.warm_up_s() * 5 // 4 + measured_s + END_S


class Machine(Node):
    def __init__(self, options: argparse.Namespace) -> None:
        self.generators: list[str] = options.generators.split(",")
        super().__init__(options.me, options.brokers.split(","), self.generators[:CONTROLLERS])
        self.rack = f"zone-{(self.id - 1) % options.zones}" if options.zones else ""
        self.bench: str = options.bench
        self.device: list[str] = ["--device", options.device] if options.device else []
        self.data, self.out = Path(options.data), Path(options.out)

    def hawser(self, turn: Turn, scratch: Path, log: IO[str]) -> list[str]:
        command = self.set_up(turn.program, [self.data], self.rack, scratch, log)
        return [*command, *(f"--set={it}" for it in turn.settings)]

    def kafka(self, turn: Turn, scratch: Path, log: IO[str]) -> list[str]:
        listener = "PLAINTEXT://{}:9092" if self.is_broker else "CONTROLLER://{}:9093"
        lines = [
            f"node.id={self.id}",
            f"process.roles={'broker' if self.is_broker else 'controller'}",
            f"controller.quorum.voters={','.join(self.voters())}",
            "controller.listener.names=CONTROLLER",
            "listener.security.protocol.map=CONTROLLER:PLAINTEXT,PLAINTEXT:PLAINTEXT",
            f"listeners={listener.format(self.host)}",
            f"log.dirs={self.data}",
            f"metadata.log.dir={scratch}/metadata",
            "default.replication.factor=3",
            *([f"broker.rack={self.rack}"] if self.rack and self.is_broker else []),
            (HERE.parent / "kafka.properties").read_text(),
            *turn.settings,
        ]
        config = scratch / "server.properties"
        config.write_text("\n".join(lines))
        heap = "-Xms6g -Xmx6g -XX:+AlwaysPreTouch" if self.is_broker else "-Xmx1g"
        java = ["java", "-cp", f"{turn.program}/*", "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn"]
        tool = ["kafka.tools.StorageTool", "format", "--cluster-id", KAFKA_CLUSTER_ID]
        subprocess.run([*java, *tool, "--config", str(config)], stdout=log, stderr=log, check=True)
        return [*java, *heap.split(), *KAFKA_JVM.split(), "kafka.Kafka", str(config)]

    def node(self, turn: Turn, scratch: Path, log: IO[str]) -> list[str]:
        if turn.program == "stub":
            return self.stub(self.bench, [self.data], FLEET_PARTITIONS)
        return (self.kafka if turn.is_kafka() else self.hawser)(turn, scratch, log)

    def watchers(self, turn: Turn, pid_file: Path) -> dict[str, list[str]]:
        http = [] if turn.is_kafka() or turn.program == "stub" else [HTTP]
        sample = self.sampler(pid_file, *http)
        return {"jsonl": sample, "export": [self.bench, "export", str(self.data), str(pid_file)]}

    def load(self, turn: Turn) -> list[str]:
        options = {
            "rate": ",".join(turn.rates),
            "seconds": turn.seconds,
            "warm-up": turn.warm_up_s(),
            "retention": RETENTION_S,
            "bootstrap": self.bootstrap(),
            "hosts": ",".join(f"{it}:9100" for it in self.brokers),
            "generators": len(self.generators),
            "meet": f"{self.generators[0]}:9200",
            "place": self.generators.index(self.host),
            "out": self.out / turn.name,
        }
        given = (f"--{name}={value}" for name, value in options.items())
        return [self.bench, "speed", "fleet", *given, *self.device]

    def take(self, turn: Turn, start: float) -> None:
        with ExitStack() as stack:

            def output(suffix: str) -> IO[str]:
                return stack.enter_context((self.out / f"{turn.name}.{suffix}").open("w"))

            self.data.mkdir(parents=True)
            stack.callback(shutil.rmtree, self.data)
            scratch = Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
            if self.is_broker or (self.id and turn.program != "stub"):
                log = output("log")
                pid = stack.enter_context(running(self.node(turn, scratch, log), log))
                (self.out / "node.pid").write_text(str(pid))
            if self.is_broker:
                for suffix, command in self.watchers(turn, self.out / "node.pid").items():
                    stack.enter_context(running(command, output(suffix)))
                fill_page_cache(self.data.parent)
            else:
                sleep_until(start + START_S)
                stack.enter_context(running(self.load(turn), output("txt")))
            sleep_until(start + turn.length_s() - RATE_SLACK_S)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("me", "brokers", "generators", "bench", "data", "out"):
        parser.add_argument(f"--{name}", required=True)
    parser.add_argument("--start", type=float, required=True)
    parser.add_argument("--device", help="what the brokers' disks are capped to, such as cloud")
    parser.add_argument("--zones", type=int, help="deals the brokers to so many racks")
    parser.add_argument("turns", type=Turn.parse, nargs="+")
    options = parser.parse_args()
    machine, start = Machine(options), options.start
    machine.out.mkdir(parents=True, exist_ok=True)
    for turn in options.turns:
        sleep_until(start)
        print(turn.name, "starts at", round(start), "and lasts", turn.length_s(), flush=True)
        machine.take(turn, start)
        start += turn.length_s()


if __name__ == "__main__":
    main()
