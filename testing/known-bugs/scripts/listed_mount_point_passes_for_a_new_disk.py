"""Nothing is written in the place of a disk that /etc/fstab lists, and that is not mounted (P56).

A broker starts without its disk, and may write to the mount point. Then a new disk is mounted and opened. With CONTROL=1 that is mounted before the start.
"""
from lib_known import *

c = Cluster(disks=2, controllers=1)
path: str = disk(c, 1)
c.kill(1)
shutil.rmtree(path)
os.mkdir(path)
# The script has mounts of its own, so the machine's table stays as it is.
os.mkdir(path + ".etc")
with open(path + ".etc/fstab", "w") as table:
    table.write(f"disk {path} tmpfs nofail 0 0\n")
subprocess.run(["mount", "-t", "overlay", "etc", "-o", f"lowerdir={path}.etc:/etc", "/etc"], check=True)


def mount() -> None:
    subprocess.run(["mount", "-t", "tmpfs", "disk", path], check=True)


if CONTROL:
    mount()
c.start(1)
written: list[str] = until(lambda: not os.path.ismount(path) and os.listdir(path), 10) or []
if not CONTROL and not written:
    assert "failed" in c.cli("status")[1]
    mount()
    assert c.cli("disk", "open", "--broker", 1, path)[0] == 0
assert written or c.cli("status", "--wait", "100s")[0] == 0
verdict(not written, f"written to the bare mount point: {written}")
