"""Helpers for the reproductions about devices. CONTROL=1 takes each script's trigger away, and it must then pass."""
from lib import *
import glob, threading

CONTROL = bool(os.environ.get("CONTROL"))

def disk(c, i): return c.nodes[i]["disks"][0]
def own_mounts():
    if not os.environ.get("IN_NAMESPACE"): os.execvpe("unshare", ["unshare", "-m", sys.executable, sys.argv[0]], {**os.environ, "IN_NAMESPACE": "1"})
def sh(*a): subprocess.run(list(map(str, a)), check=True, stdout=subprocess.DEVNULL)
def write(c, topic, values, p=0, seconds=60):
    """Writes each value as a batch of its own. {offset: value} of what was acknowledged."""
    acked = {}
    for v in values:
        code, *at = c.produce(topic, p, batch([(None, v)]), seconds); assert code == 0, code
        acked[at[0]] = v
    return acked
def lost(acked, log): return sorted(o for o, v in acked.items() if (log or {}).get(o) != v)

def real_disks(c, ids, megabytes, *mkfs):
    """Restarts these nodes with their first disk on a loop device, which this command formats. Call own_mounts() first. {id: device}"""
    devices, down = {}, c.down
    def unmount():
        for i in c.nodes: c.kill(i)
        subprocess.run(["umount", *(disk(c, i) for i in ids)], capture_output=True); down()
    c.down = unmount
    for i in ids:
        d = disk(c, i); c.kill(i, signal.SIGTERM); os.rename(d, d + ".old"); os.mkdir(d)
        sh("truncate", "-s", f"{megabytes}M", d + ".img"); sh(*mkfs, d + ".img"); sh("mount", "-o", "loop", d + ".img", d)
        shutil.copytree(d + ".old", d, dirs_exist_ok=True); sh("sync", "-f", d); c.start(i); devices[i] = os.stat(d).st_dev
    assert c.cli("status", "--wait", "60s")[0] == 0
    return devices
def free_mb(d): s = os.statvfs(d); return round(s.f_bavail * s.f_frsize / 2**20, 1)

BLKIO = "/sys/fs/cgroup/blkio"
def cap(c, devices, **limits):
    """Caps each running broker's device, as a cloud volume is: cap(c, devices, write_bps=...). Needs control groups v1, like `hawser-bench --device`."""
    group = f"{BLKIO}/hawser-repro-{os.getpid()}"
    if not os.path.isdir(group):
        os.mkdir(group); down = c.down
        def lift():
            for i in c.nodes: c.kill(i)
            if os.path.isdir(group): until(lambda: os.rmdir(group) or True, 10)
            down()
        c.down = lift
    for i, device in devices.items():
        for name, most in limits.items():
            with open(f"{group}/blkio.throttle.{name}_device", "w") as f: f.write(f"{os.major(device)}:{os.minor(device)} {most}")
        with open(group + "/cgroup.procs", "w") as f: f.write(str(c.nodes[i]["pid"]))
CLOUD = dict(read_bps=125 << 20, write_bps=125 << 20, read_iops=3000, write_iops=3000)
def megabytes(d, kind):
    total = 0
    for f in glob.glob(f"{d}/*{kind}"):
        try: total += os.path.getsize(f)
        except OSError: pass
    return round(total / 2**20)
def status(c): return json.loads(c.cli("status", "--json")[1])
def background(f, *a):
    def run():
        try: f(*a)
        except (OSError, EOFError): pass   # the cluster has been taken down
    threading.Thread(target=run, daemon=True).start()

