"""Nothing is written in the place of a disk that is not mounted (P56).

A broker that has run on a mounted disk starts without it, and may write to the mount point. With CONTROL=1 the disk stays mounted.
"""
from lib_known import *

c = Cluster(disks=2, controllers=1)
path: str = disk(c, 1)
c.kill(1)
shutil.rmtree(path)
os.mkdir(path)
subprocess.run(["mount", "-t", "tmpfs", "disk", path], check=True)
c.start(1)
assert until(lambda: "a.checkpoint" in os.listdir(path), 60) and c.cli("status", "--wait", "100s")[0] == 0

c.kill(1)
if not CONTROL:
    subprocess.run(["umount", path], check=True)
c.start(1)

written: list[str] = until(lambda: not os.path.ismount(path) and os.listdir(path), 20) or []
verdict(not written, f"written to the bare mount point: {written}")
