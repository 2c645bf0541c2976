"""Helpers for the reproductions of documented limits. CONTROL=1 takes each script's trigger away, and it must then pass."""
from lib import *
import glob, threading

def disk(c, i): return c.nodes[i]["disks"][0]
def wipe(c, i):
    for d in c.nodes[i]["disks"]: shutil.rmtree(d); os.mkdir(d)
def blackout(c):
    """kill -9 of every node at the same moment."""
    for i in c.nodes: c.signal(i, signal.SIGSTOP)
    for i in c.nodes: c.signal(i, signal.SIGKILL)
    until(lambda: not any(c.alive(i) for i in c.nodes), 30, 0.02); time.sleep(0.3); c.conns.clear()
def places(c, i, needle):
    """Every (file, position) on node i's disk that holds these bytes."""
    found = [(f, open(f, "rb").read().find(needle)) for f in sorted(glob.glob(disk(c, i) + "/*")) if os.path.isfile(f)]
    return [x for x in found if x[1] >= 0]
def overwrite(path, at, data):
    with open(path, "r+b") as f: f.seek(at); f.write(data)
def write(c, topic, values, p=0, seconds=30):
    """Writes each value as a batch of its own. {offset: value} of what was acknowledged."""
    acked = {}
    for v in values:
        code, *at = c.produce(topic, p, batch([(None, v)]), seconds); assert code == 0, code
        acked[at[0]] = v
    return acked
def served(c, topic, p=0, seconds=30):
    """{offset: value}, or None if the partition cannot be read."""
    def attempt():
        try:
            if c.offset(topic, p, -1, 2)[0] == 0: return [{o: v for o, _, v in c.read(topic, p, 2)}]
        except (AssertionError, IndexError, KeyError, struct.error): pass
    r = until(attempt, seconds, 0.5); return r and r[0]
def lost(acked, log): return sorted(o for o, v in acked.items() if (log or {}).get(o) != v)
def lead(c, topic, p, broker, replicas=(1, 2, 3)):
    """Hands a partition to this broker, by a preferred election."""
    c.any(lambda k: k.reassign(topic, {p: [broker] + [b for b in replicas if b != broker]}))
    def elected():
        c.any(lambda k: k.ask(43, 1, b"\0" + arr([st(topic) + arr([i32(p)])]) + i32(5000))); time.sleep(0.1)
        return c.state(topic, p)[0] == broker
    assert until(elected, 20)
def add_partition(k, txn, pid, epoch, topic, p=0):
    r = k.ask(24, 1, st(txn) + struct.pack(">qh", pid, epoch) + arr([st(topic) + arr([i32(p)])])); r.u("ii"); r.str(); return r.u("iih")[2]
def end_txn(k, txn, pid, epoch, commit): return k.ask(26, 1, st(txn) + struct.pack(">qh?", pid, epoch, commit)).u("ih")[1]
def begin_txn_producer(c, txn, timeout_ms=60000):
    """(coordinator, producer id, epoch)"""
    def attempt():
        n = c.any(lambda k: k.coordinator(txn, 1)); r = n and c.call(n, lambda k: k.init_producer(txn, timeout_ms))
        return n and r[0] == 0 and (n, r[1], r[2])
    return until(attempt, 30)
def read_committed(c, topic, seconds=6):
    """What a stock read_committed consumer is given."""
    r = subprocess.run(["timeout", str(seconds), "kcat", "-Cqeu", "-b", c.bootstrap, "-t", topic, "-X", "isolation.level=read_committed"], capture_output=True)
    return r.stdout.split()
class Writer(threading.Thread):
    """An innocent producer, and the longest that it has waited for an acknowledgement."""
    def __init__(s, c, topic): super().__init__(daemon=True); s.c, s.topic, s.last, s.worst, s.on = c, topic, time.time(), 0, True; s.start()
    def run(s):
        k = None
        while s.on:
            try:
                if not k:
                    for i in s.c.brokers:
                        leader = s.c.connect(i).metadata(s.topic)[0][0]
                        if leader > 0: k = s.c.connect(leader); break
                if k and k.produce(s.topic, 0, batch([(None, b"x")]))[0] == 0: s.worst = s.longest(); s.last = time.time()
                else: k = None
            except (OSError, EOFError, KeyError): k = None
            time.sleep(0.02)
    def longest(s): return max(s.worst, time.time() - s.last)
def secure_cluster(*users, settings=(), **more):
    """A cluster with PLAIN logins. Each user's password is its name. Its own connections are the admin's."""
    import hashlib
    d = tempfile.mkdtemp(); atexit.register(shutil.rmtree, d); open(d + "/admin", "w").write("admin"); open(d + "/secret", "w").write(os.urandom(16).hex())
    os.environ.update(HAWSER_USER="admin", HAWSER_PASSWORD="admin")
    c = Cluster(settings=['security.sasl=["PLAIN","SCRAM-SHA-512"]', f"security.admin_password_file={d}/admin", f"security.node_secret_file={d}/secret", *settings], **more)
    def connect(i, timeout=30, user="admin", password=None):
        k = Conn(c.nodes[i]["kafka"], timeout); assert k.ask(17, 1, st("PLAIN")).u("h") == 0
        token = f"\0{user}\0{password or user}".encode()
        if k.ask(36, 1, i32(len(token)) + token).u("h"): raise OSError("login refused")
        return k
    def set_password(user, password, via=1):
        salt = os.urandom(13).hex().encode(); salted = hashlib.pbkdf2_hmac("sha512", password.encode(), salt, 4096)
        change = cst(user) + b"\2" + i32(4096) + uvar(len(salt) + 1) + salt + uvar(65) + salted + b"\0"
        r = c.call(via, lambda k: k.ask(51, 0, carr([]) + carr([change]) + b"\0", True)); r.u("i"); r.uvar(); r.take(r.uvar() - 1); assert r.u("h") == 0
    def acl(user, kind, name, allow=True, via=1):
        """All operations on the names that begin so. Kind 2 is a topic, and 3 a group."""
        r = c.call(via, lambda k: k.ask(30, 1, arr([bytes([kind]) + st(name) + b"\4" + st("User:" + user) + st("*") + b"\2" + (b"\3" if allow else b"\2")]))); assert r.u("iih")[2] == 0
    c.connect, c.set_password, c.acl = connect, set_password, acl
    for user in users: set_password(user, user)
    return c
