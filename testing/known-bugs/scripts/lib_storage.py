"""Helpers for the storage reproductions. Those that mount need root, and run in a mount namespace of their own."""
from lib import *

def own_mounts():
    if not os.environ.get("IN_NAMESPACE"): os.execvpe("unshare", ["unshare", "-m", sys.executable, sys.argv[0]], {**os.environ, "IN_NAMESPACE": "1"})
def small_disks(c, megabytes):
    """Restarts every broker with each of its disks on a file system of this size."""
    disks, down = [d for i in c.brokers for d in c.nodes[i]["disks"]], c.down
    for i in c.brokers: c.kill(i, signal.SIGTERM)
    def unmount():
        for i in c.nodes: c.kill(i)
        subprocess.run(["umount", *disks], capture_output=True); down()
    c.down = unmount
    for d in disks:
        os.rename(d, d + ".old"); os.mkdir(d)
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={megabytes}m", "none", d], check=True); shutil.copytree(d + ".old", d, dirs_exist_ok=True)
    for i in c.brokers: c.start(i)
    assert c.cli("status", "--wait", "60s")[0] == 0
def free_mb(d): s = os.statvfs(d); return round(s.f_bavail * s.f_frsize / 2**20, 1)
def files(d, kind): return sorted(f for f in os.listdir(d) if f.endswith(kind))
def megabytes(d, kind):
    total = 0
    for f in files(d, kind):
        try: total += os.path.getsize(f"{d}/{f}")
        except OSError: pass
    return round(total / 2**20)


def fill_then_delete(size, one_in, gently):
    """Writes two topics side by side until the disks are full, with nothing else on them, and then deletes the one that has one batch in `one_in`.
    If `gently`, the end is written slowly. storage.sort_delay is long, which stands for a device with no bandwidth to spare (DEFAULTS=1 leaves it)."""
    own_mounts(); size = int(os.environ.get("SIZE", size)); one_in = int(os.environ.get("ONE_IN", one_in))
    c = Cluster(brokers=int(os.environ.get("BROKERS", "3")), settings=[] if os.environ.get("DEFAULTS") else ["storage.sort_delay=1h"])
    small_disks(c, size); disks = [c.nodes[i]["disks"][0] for i in c.brokers]
    for t in ("kept", "hog"): c.create(t, [c.brokers])
    b = batch([(None, os.urandom(200_000))]); sent = {"kept": 0, "hog": 0}; began = time.time()
    while True:
        topic = "kept" if sum(sent.values()) % one_in else "hog"
        if c.produce(topic, 0, b, 3)[0] != 0: break
        sent[topic] += 1; assert sum(sent.values()) < 6 * size
        if gently and free_mb(disks[0]) < size / 12: time.sleep(len(b) / (size * 2**20 / 128))
    show = lambda: [f"free {free_mb(d)} MiB, journal {megabytes(d, '.journal')}, segments {megabytes(d, '.segment')}" for d in disks]
    say(f"full after {sent} batches of 200 kB, in {time.time() - began:.0f} s:", show())
    say(c.cli("topic", "delete", "hog")[1]); code = c.produce("kept", 0, batch([(None, b"x")]), 60)[0]; say(show())
    if code != 0:
        for i in c.brokers: c.kill(i); c.start(i)
        again = c.produce("kept", 0, batch([(None, b"x")]), 20)[0]; say(f"after a restart a write gets {again}:", show(), c.cli("status")[1].splitlines()[0])
    verdict(code == 0 and c.offset("kept", 0, -1)[1] > sent["kept"], f"{sent['hog'] // 5} MB of a {size} MiB disk are deleted, and a minute later a write gets error {code}")
