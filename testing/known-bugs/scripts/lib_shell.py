"""What the checks of connections, limits and security share: a cluster with passwords, and a steady writer."""
import base64, hashlib, hmac, threading
from lib import *

ADMIN = ("admin", "correct horse battery staple")
READ, WRITE, DELETE, ALL = 3, 4, 6, 2

def cbytes(b): return uvar(len(b) + 1) + b
def frame(key, version, body, flexible=False):
    m = struct.pack(">hhi", key, version, 1) + st("adv") + (b"\0" if flexible else b"") + body; return i32(len(m)) + m
def produce_body(topic, p, b, timeout_ms=30000): return st(None) + struct.pack(">hi", -1, timeout_ms) + arr([st(topic) + arr([i32(p) + i32(len(b)) + b])])
def packed_batch(stored, codec, count):
    """A batch around records that are already compressed. codec: 1 gzip, 2 snappy, 3 lz4, 4 zstd."""
    ts = int(time.time() * 1000); rest = struct.pack(">hiqqqhii", codec, count - 1, ts, ts, -1, -1, -1, count) + stored
    return struct.pack(">qiibI", 0, len(rest) + 9, -1, 2, crc32c(rest)) + rest
def resident_mb(pid):
    return next(int(l.split()[1]) for l in open(f"/proc/{pid}/status") if l.startswith("VmRSS")) // 1024

def log_in(c, user, password):
    assert c.ask(17, 1, st("PLAIN")).u("h") == 0
    m = f"\0{user}\0{password}".encode(); e = c.ask(36, 1, i32(len(m)) + m).u("h")
    if e: raise OSError(f"login refused: {e}")
    return c

class SecureCluster(Cluster):
    """Clients must log in. `connect` is the super user's, unless another is named."""
    def __init__(s, settings=(), **kw):
        s.secrets = tempfile.mkdtemp(prefix="adv-secrets-", dir=SCRATCH); atexit.register(shutil.rmtree, s.secrets, True)
        open(s.secrets + "/admin", "w").write(ADMIN[1]); open(s.secrets + "/node", "w").write(os.urandom(16).hex())
        os.environ.update(HAWSER_USER=ADMIN[0], HAWSER_PASSWORD=ADMIN[1])
        super().__init__(settings=['security.sasl=["PLAIN","SCRAM-SHA-256","SCRAM-SHA-512"]', f"security.admin_password_file={s.secrets}/admin",
                                   f"security.node_secret_file={s.secrets}/node", *settings], **kw)
    def connect(s, i, timeout=30, user=ADMIN): return log_in(super().connect(i, timeout), *user)
    def add_user(s, name, password="diesel"):
        salt = os.urandom(16); salted = hashlib.pbkdf2_hmac("sha256", password.encode(), salt, 4096)
        s._alter_user(carr([]) + carr([cst(name) + b"\1" + i32(4096) + cbytes(salt) + cbytes(salted) + b"\0"]))
        assert until(lambda: all(s.connect(i, user=(name, password)) for i in s.brokers), 30)
        return name, password
    def _alter_user(s, body):
        r = s.any(lambda c: c.ask(51, 0, body + b"\0", True)); r.u("i"); r.uvar(); r.take(r.uvar() - 1); e = r.u("h"); assert e == 0, e

class Writer(threading.Thread):
    """An ordinary client. It writes a batch every 50 ms to whoever leads, and notes when each is acknowledged."""
    def __init__(s, cluster, topic, p=0, value=b"scan"):
        super().__init__(daemon=True); s.c, s.topic, s.p, s.batch = cluster, topic, p, batch([(None, value)])
        s.acks, s.errors, s.stop, s.conns = [], {}, False, {}; s.leader = cluster.state(topic, p)[0]
        for i in cluster.brokers: s.conns[i] = cluster.connect(i)
        s.start(); assert until(lambda: len(s.acks) > 5, 60)
    def on(s, i, f, timeout):
        try:
            if i not in s.conns: s.conns[i] = s.c.connect(i, timeout)
            s.conns[i].s.settimeout(timeout); return f(s.conns[i])
        except (OSError, EOFError): s.conns.pop(i, None)
    def run(s):
        while not s.stop:
            r = s.on(s.leader, lambda c: c.produce(s.topic, s.p, s.batch, timeout_ms=30000), 30)
            if r and r[0] == 0: s.acks.append(time.time())
            else:
                e = r[0] if r else "no answer"; s.errors[e] = s.errors.get(e, 0) + 1
                for i in s.c.brokers:
                    m = s.on(i, lambda c: c.metadata(s.topic), 2)
                    if m and m[s.p][0] >= 0: s.leader = m[s.p][0]; break
            time.sleep(0.05)
    def longest_gap(s, start, end):
        times = [start] + [t for t in list(s.acks) if start < t < end] + [end]
        return max(b - a for a, b in zip(times, times[1:]))
    def count(s, start, end): return sum(start < t < end for t in list(s.acks))
