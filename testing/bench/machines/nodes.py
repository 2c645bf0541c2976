"""What the runs on separate machines share: a node's settings, and keeping step."""

import os
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import IO

FIRST_CONTROLLER = 1001
HTTP = "localhost:9094"


@dataclass
class Node:
    """Brokers count from 1. A machine that runs no node has the id 0."""

    host: str
    brokers: list[str]
    controllers: list[str]

    @property
    def id(self) -> int:
        hosts = [*enumerate(self.brokers, 1), *enumerate(self.controllers, FIRST_CONTROLLER)]
        return next((id for id, host in hosts if host == self.host), 0)

    @property
    def is_broker(self) -> bool:
        return self.host in self.brokers

    def bootstrap(self) -> str:
        return ",".join(f"{it}:9092" for it in self.brokers)

    def voters(self) -> list[str]:
        return [f"{id}@{host}:9093" for id, host in enumerate(self.controllers, FIRST_CONTROLLER)]

    def set_up(
        self, program: str, disks: list[Path], rack: str, scratch: Path, log: IO[str]
    ) -> list[str]:
        """Returns the command that starts this node of a new cluster."""
        config = scratch / "node.toml"
        config.write_text(
            f"cluster = 'machines'\nid = {self.id}\ndisks = {list(map(str, disks))}\n"
            f"roles = ['{'broker' if self.is_broker else 'controller'}']\n"
            f"controllers = {self.voters()}\n"
            "security.allow_unauthenticated = true\n"
            "listen = { kafka = '0.0.0.0:9092', peer = '0.0.0.0:9093', http = '0.0.0.0:9094' }\n"
            f"advertise = {{ kafka = '{self.host}:9092', peer = '{self.host}:9093' }}\n"
            + (f"rack = '{rack}'\n" if rack and self.is_broker else "")
        )
        if self.id == FIRST_CONTROLLER:
            # Builds before feature level 6 lack this command, and need none.
            init = [program, "init", "--config", str(config)]
            subprocess.run(init, stdout=log, stderr=log, check=False)
        return [program, "node", f"--config={config}"]

    def stub(self, bench: str, disks: list[Path], partitions: int) -> list[str]:
        """Returns the command that starts a stub in this broker's place."""
        options = {"brokers": self.bootstrap(), "id": self.id, "partitions": partitions}
        return [
            bench,
            "stub",
            *(f"--{name}={it}" for name, it in options.items()),
            *map(str, disks),
        ]

    def sampler(self, pid_file: Path, *http: str) -> list[str]:
        peers = self.brokers if self.is_broker else self.controllers
        neighbour = peers[(peers.index(self.host) + 1) % len(peers)]
        script = Path(__file__).with_name("sample.py")
        return [sys.executable, str(script), str(pid_file), "9101", neighbour, *http]


@contextmanager
def running(command: list[str], log: IO[str]) -> Iterator[int]:
    with subprocess.Popen(command, stdout=log, stderr=log) as process:
        try:
            yield process.pid
        finally:
            process.kill()


def fill_page_cache(folder: Path) -> None:
    """As after hours of work. A VM also pays its host for each page that it touches anew."""
    with (folder / "ballast").open("ab") as ballast:
        ballast.truncate(os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE"))
    subprocess.run(["cat", folder / "ballast"], stdout=subprocess.DEVNULL, check=True)


def sleep_until(moment: float) -> None:
    time.sleep(max(moment - time.time(), 0))
