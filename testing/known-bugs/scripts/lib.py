"""A local cluster, and just enough of Kafka's protocol. Standard library only."""
import atexit, json, os, shutil, signal, socket, struct, subprocess, sys, tempfile, time, zlib

HAWSER = os.environ.get("HAWSER", "hawser")
BASE_PORT = int(os.environ.get("BASE_PORT", "25000"))
SCRATCH = os.environ.get("SCRATCH", "/dev/shm")
CONTROL = bool(os.environ.get("CONTROL"))

def say(*a): print(time.strftime("%H:%M:%S"), *a, flush=True)
def verdict(ok, why):
    for c in list(Cluster.all): c.down()
    print(why); print("PASS" if ok else "FAIL", flush=True); sys.exit(0 if ok else 1)
def _broke(kind, e, tb):
    import traceback; traceback.print_exception(kind, e, tb)
    for c in list(Cluster.all): c.down()
    print("the script could not finish", flush=True); os._exit(2)
sys.excepthook = _broke
def until(f, seconds, pause=0.1):
    end = time.time() + seconds
    while True:
        try:
            r = f()
            if r: return r
        except (OSError, EOFError): pass
        if time.time() > end: return None
        time.sleep(pause)

class Cluster:
    all = []
    def __init__(s, brokers=3, disks=1, controllers=3, settings=(), racks=None):
        s.dir = tempfile.mkdtemp(prefix="adv-", dir=SCRATCH); s.own = {}; s.nodes = {}
        Cluster.all.append(s); atexit.register(s.down)
        a = [HAWSER, "cluster", "up", "--detach", "--dir", s.dir, "--brokers", str(brokers), "--disks", str(disks),
             "--controllers", str(controllers), "--base-port", str(BASE_PORT)]
        for x in settings: a += ["--set", x]
        if racks: a += ["--racks", str(racks)]
        subprocess.run(a, check=True, stdout=subprocess.DEVNULL)
        m = json.load(open(s.dir + "/cluster.json"))
        s.bootstrap = m["bootstrap"]; s.nodes = {n["id"]: n for n in m["nodes"]}
        s.brokers = [i for i, n in s.nodes.items() if "broker" in n["roles"]]; s.conns = {}
    def down(s):
        if s not in Cluster.all: return
        Cluster.all.remove(s)
        for i in s.nodes: s.kill(i)
        if os.environ.get("KEEP_LOGS"):
            os.makedirs(os.environ["KEEP_LOGS"], exist_ok=True)
            for i, n in s.nodes.items(): shutil.copy(n["log"], f"{os.environ['KEEP_LOGS']}/{i}.log")
        shutil.rmtree(s.dir, ignore_errors=True)
    def alive(s, i):
        if i in s.own: return s.own[i].poll() is None
        try: return s.dir.encode() in open(f"/proc/{s.nodes[i]['pid']}/cmdline", "rb").read()
        except OSError: return False
    def signal(s, i, sig):
        if s.alive(i): os.kill(s.nodes[i]["pid"], sig)
    def kill(s, i, sig=9):
        s.signal(i, sig); until(lambda: not s.alive(i), 30, 0.02); time.sleep(0.05)
    def start(s, i, **kw):
        n = s.nodes[i]; log = open(n["log"], "a")
        s.own[i] = subprocess.Popen(n["command"], stdout=log, stderr=log, stdin=subprocess.DEVNULL, **kw); n["pid"] = s.own[i].pid
    def cli(s, *a, timeout=120):
        try: r = subprocess.run([HAWSER, *map(str, a)], env={**os.environ, "HAWSER_BOOTSTRAP": s.bootstrap}, capture_output=True, text=True, timeout=timeout)
        except subprocess.TimeoutExpired: return 124, "timed out"
        return r.returncode, (r.stdout + r.stderr).strip()
    def log(s, i): return open(s.nodes[i]["log"], errors="replace").read()
    def connect(s, i, timeout=30): return Conn(s.nodes[i]["kafka"], timeout)
    def call(s, i, f):
        """f(connection to broker i), on a connection that is kept unless it breaks."""
        try:
            if i not in s.conns: s.conns[i] = s.connect(i)
            return f(s.conns[i])
        except (OSError, EOFError): s.conns.pop(i, None); raise
    def any(s, f):
        for i in s.brokers:
            try: return s.call(i, f)
            except (OSError, EOFError): pass
        raise OSError("no broker answers")
    def create(s, topic, assignment, **config):
        e = s.any(lambda c: c.create(topic, assignment, {k.replace("_", "."): str(v) for k, v in config.items()})); assert e == 0, e
        assert until(lambda: all(s.call(i, lambda c: c.metadata(topic)) for i in s.brokers if s.alive(i)), 30)
    def state(s, topic, p=0): return s.any(lambda c: c.metadata(topic))[p]   # leader, replicas, in sync
    def led(s, topic, p, f, seconds=30):
        """f(connection to the leader) -> (error, ...), retried while the error is a passing one."""
        last = [(-1,)]
        def once():
            last[0] = s.call(s.leaders[topic, p], f) if (topic, p) in s.leaders else (6,)
            return last[0][0] not in (3, 5, 6, 7, 19, 20, 56, 74, 75, 78)
        def attempt():
            try:
                if once(): return True
            except (OSError, EOFError): pass
            s.leaders.pop((topic, p), None); leader = s.state(topic, p)[0]
            if leader >= 0: s.leaders[topic, p] = leader; return once()
        s.__dict__.setdefault("leaders", {}); until(attempt, seconds); return last[0]
    def produce(s, topic, p, b, seconds=30, txn=None): return s.led(topic, p, lambda c: c.produce(topic, p, b, txn), seconds)
    def offset(s, topic, p, what, seconds=30): return s.led(topic, p, lambda c: c.list_offset(topic, p, what), seconds)
    def read(s, topic, p, seconds=30):
        """Every (offset, key, value) from the earliest offset to the latest."""
        at, end, out = s.offset(topic, p, -2)[1], s.offset(topic, p, -1)[1], []
        while at < end:
            r = s.led(topic, p, lambda c: c.fetch(topic, p, at), seconds); assert r[0] == 0, f"fetch at {at}: error {r[0]}"
            for b in batches(r[1]): out += [x for x in b["records"] if x[0] >= at]; at = b["end"]
        return out

def _table():
    t = []
    for n in range(256):
        for _ in range(8): n = (n >> 1) ^ (0x82F63B78 if n & 1 else 0)
        t.append(n)
    return t
CRC_TABLE = _table()
def crc32c(data):
    c = 0xFFFFFFFF
    for b in data: c = CRC_TABLE[(c ^ b) & 255] ^ (c >> 8)
    return c ^ 0xFFFFFFFF
def uvar(n):
    o = bytearray()
    while n > 127: o.append(n & 127 | 128); n >>= 7
    o.append(n); return bytes(o)
def svar(n): return uvar((n << 1) ^ (n >> 63))
def field(b): return svar(-1) if b is None else svar(len(b)) + b
def st(x): return struct.pack(">h", -1) if x is None else struct.pack(">h", len(x.encode())) + x.encode()
def cst(x): return b"\0" if x is None else uvar(len(x.encode()) + 1) + x.encode()
def arr(xs): xs = list(xs); return struct.pack(">i", len(xs)) + b"".join(xs)
def carr(xs): xs = list(xs); return uvar(len(xs) + 1) + b"".join(xs)
def i32(n): return struct.pack(">i", n)
def batch(records, pid=-1, epoch=-1, seq=-1, txn=False, ts=None, gzip=False):
    """records: (key, value) or (key, value, timestamp delta)."""
    ts = int(time.time() * 1000) if ts is None else ts; parts, top = [], 0
    for i, r in enumerate(records):
        d = r[2] if len(r) > 2 else 0; top = max(top, d)
        x = b"\0" + svar(d) + svar(i) + field(r[0]) + field(r[1]) + b"\0"; parts.append(svar(len(x)) + x)
    body = b"".join(parts)
    if gzip: z = zlib.compressobj(6, wbits=31); body = z.compress(body) + z.flush()
    rest = struct.pack(">hiqqqhii", 16 * txn | gzip, len(parts) - 1, ts, ts + top, pid, epoch, seq, len(parts)) + body
    return struct.pack(">qiibI", 0, len(rest) + 9, -1, 2, crc32c(rest)) + rest
class R:
    def __init__(s, b): s.b, s.i = b, 0
    def u(s, f): v = struct.unpack_from(">" + f, s.b, s.i); s.i += struct.calcsize(">" + f); return v if len(v) > 1 else v[0]
    def take(s, n):
        if n < 0: return None
        s.i += n; return s.b[s.i - n:s.i]
    def str(s): return s.take(s.u("h"))
    def arr(s, f): return [f() for _ in range(s.u("i"))]
    def uvar(s):
        n = sh = 0
        while True:
            b = s.b[s.i]; s.i += 1; n |= (b & 127) << sh; sh += 7
            if b < 128: return n
    def svar(s): n = s.uvar(); return (n >> 1) ^ -(n & 1)
def batches(data, records=True):
    i = 0
    while i + 12 <= len(data):
        base, n = struct.unpack_from(">qi", data, i)
        if i + 12 + n > len(data): return
        attrs, last, _, _, pid, epoch, seq, count = struct.unpack_from(">hiqqqhii", data, i + 21); out = []
        if records:
            body = data[i + 61:i + 12 + n]; r = R(zlib.decompress(body, 31) if attrs & 7 == 1 else body)
            for _ in range(count):
                size = r.svar(); end = r.i + size; r.i += 1; r.svar(); d = r.svar()
                k = r.take(r.svar()); v = r.take(r.svar()); r.i = end; out.append((base + d, k, v))
        yield dict(base=base, end=base + last + 1, pid=pid, txn=bool(attrs & 16), control=bool(attrs & 32), records=out); i += 12 + n
class Conn:
    def __init__(s, address, timeout=30):
        h, p = address.rsplit(":", 1); s.s = socket.create_connection((h, int(p)), timeout); s.s.setsockopt(6, socket.TCP_NODELAY, 1)
    def send(s, key, version, body, flexible=False):
        m = struct.pack(">hhi", key, version, 1) + st("adv") + (b"\0" if flexible else b"") + body; s.s.sendall(i32(len(m)) + m)
    def exactly(s, n):
        b = bytearray()
        while len(b) < n:
            x = s.s.recv(min(n - len(b), 1 << 20))
            if not x: raise EOFError
            b += x
        return bytes(b)
    def receive(s, flexible=False): r = R(s.exactly(struct.unpack(">i", s.exactly(4))[0])); r.i = 4 + flexible; return r
    def ask(s, key, version, body, flexible=False): s.send(key, version, body, flexible); return s.receive(flexible)
    def metadata(s, topic):
        r = s.ask(3, 4, arr([st(topic)]) + b"\0"); r.u("i"); r.arr(lambda: (r.u("i"), r.str(), r.u("i"), r.str())); r.str(); r.u("ii")
        r.u("h"); r.str(); r.u("b"); ints = lambda: r.arr(lambda: r.u("i"))
        return {p: (leader, a, b) for (_, p, leader), a, b in r.arr(lambda: (r.u("hii"), ints(), ints()))}
    def create(s, topic, assignment, config):
        t = st(topic) + struct.pack(">ih", -1, -1) + arr(i32(p) + arr(map(i32, b)) for p, b in enumerate(assignment)) + arr(st(k) + st(v) for k, v in config.items())
        r = s.ask(19, 2, arr([t]) + i32(30000) + b"\0"); r.u("ii"); r.str(); return r.u("h")
    def produce(s, topic, p, b, txn=None, timeout_ms=5000):
        r = s.ask(0, 7, st(txn) + struct.pack(">hi", -1, timeout_ms) + arr([st(topic) + arr([i32(p) + i32(len(b)) + b])]))
        r.u("i"); r.str(); r.u("ii"); return r.u("hq")
    def produce_many(s, topic, parts):
        r = s.ask(0, 7, st(None) + struct.pack(">hi", -1, 25000) + arr([st(topic) + arr(i32(p) + i32(len(b)) + b for p, b in parts)]))
        return [x for t in r.arr(lambda: (r.str(), r.arr(lambda: r.u("ihqqq")[1:3]))) for x in t[1]]
    def fetch(s, topic, p, at, committed=False, replica=-1, size=1 << 20):
        r = s.ask(1, 4, struct.pack(">iiiib", replica, 0, 0, size, committed) + arr([st(topic) + arr([struct.pack(">iqi", p, at, size)])]))
        r.u("ii"); r.str(); r.u("ii"); e, high, stable = r.u("hqq"); aborted = r.arr(lambda: r.u("qq"))
        return e, r.take(r.u("i")) or b"", high, stable, aborted
    def list_offset(s, topic, p, what):
        r = s.ask(2, 7, i32(-1) + b"\0" + carr([cst(topic) + carr([struct.pack(">iiq", p, -1, what) + b"\0"]) + b"\0"]) + b"\0", True)
        r.u("i"); r.uvar(); r.take(r.uvar() - 1); r.uvar(); _, e, _, offset = r.u("ihqq"); return e, offset
    def init_producer(s, txn=None, timeout_ms=60000): return s.ask(22, 1, st(txn) + i32(timeout_ms)).u("ihqh")[1:]
    def coordinator(s, key, kind=0): r = s.ask(10, 1, st(key) + bytes([kind])); e = r.u("ih")[1]; r.str(); n = r.u("i"); return None if e else n
    def commit(s, group, topic, offsets):
        r = s.ask(8, 2, st(group) + i32(-1) + st("") + struct.pack(">q", -1) + arr([st(topic) + arr(struct.pack(">iq", p, o) + st("") for p, o in offsets)]))
        r.u("i"); r.str(); return max(r.arr(lambda: r.u("ih")[1]))
    def committed(s, group, topic, p):
        r = s.ask(9, 1, st(group) + arr([st(topic) + arr([i32(p)])])); r.u("i"); r.str(); r.u("ii"); o = r.u("q"); r.str(); return r.u("h"), o
    def reassign(s, topic, targets):
        body = i32(30000) + carr([cst(topic) + carr(i32(p) + carr(map(i32, b)) + b"\0" for p, b in targets.items()) + b"\0"]) + b"\0"
        return s.ask(45, 0, body, True).u("ih")[1]
