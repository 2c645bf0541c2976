"""A disk that hangs for good can be replaced without a restart (docs/runbooks/disk.md).

The path of a hung disk comes to lead to a copy of it, which must be refused, and then to an empty folder. With CONTROL=1 the disk is healed first.
"""
from lib_known import *

c = Cluster(disks=1, settings=["testing.fault_injection=true"])
path: str = disk(c, 1)
c.create("scans", [[1, 2, 3]])
acked: dict[int, bytes] = write(c, "scans", [b"before"])


def fault(kind: str) -> None:
    assert c.cli("fault", "--http", c.nodes[1]["http"], "--disk", "0", kind)[0] == 0


fault("hang")
acked |= write(c, "scans", [b"meanwhile"], seconds=90)
os.rename(path, path + ".old")
if CONTROL:
    fault("heal")
else:
    shutil.copytree(path + ".old", path)
    if c.cli("disk", "open", "--broker", 1, path)[0] == 0:
        verdict(False, "the disk was opened again while a write to it hung")
    os.rename(path, path + ".copy")
os.mkdir(path)
code, said = c.cli("disk", "open", "--broker", 1, path)
if code != 0:
    verdict(False, f"the new disk was refused: {said}")
is_healthy: bool = c.cli("status", "--wait", "100s")[0] == 0
missing: list[int] = lost(acked, served(c, "scans"))
verdict(is_healthy and not missing, f"healthy: {is_healthy}; missing offsets: {missing}")
