"""In a cluster without logins, a broker's only disk can be replaced while it hangs at the start (docs/runbooks/disk.md).

A lease on one of its files makes the kernel hold up its opening for 45 s. CONTROL=1 takes no lease.
"""
import fcntl
import os
import signal

from lib import CONTROL, Cluster, until, verdict
from lib_known import disk, lost, served, write

c = Cluster(disks=1)
path: str = disk(c, 1)
c.create("scans", [[1, 2, 3]] * 4)
acked: dict[int, bytes] = write(c, "scans", [b"before"])
c.kill(1, signal.SIGTERM)
if not CONTROL:
    signal.signal(signal.SIGIO, signal.SIG_IGN)
    fcntl.fcntl(os.open(path + "/a.checkpoint", os.O_RDWR), fcntl.F_SETLEASE, fcntl.F_WRLCK)
c.start(1)
words: list[str] = ["disk", "open", "--http", c.nodes[1]["http"], path]
if not until(lambda: "open already" in c.cli(*words)[1], 35):
    verdict(False, f"the command was refused while the disk hung: {c.cli(*words)[1]}")

os.rename(path, path + ".old")
os.mkdir(path)
code, said = c.cli(*words)
if code != 0:
    verdict(False, f"the new disk was refused: {said}")
is_healthy: bool = c.cli("status", "--wait", "100s")[0] == 0
missing: list[int] = lost(acked, served(c, "scans"))
verdict(is_healthy and not missing, f"healthy: {is_healthy}; missing offsets: {missing}")
