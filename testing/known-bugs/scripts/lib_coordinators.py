"""The group and transaction requests, on top of lib.py. Standard library only."""
import threading
from lib import *

PASSING = (14, 15, 16, 51)   # loading, not available, not the coordinator, concurrent transactions
def i16(n): return struct.pack(">h", n)
def i64(n): return struct.pack(">q", n)
def blob(b): return i32(len(b)) + b
def rstr(r): x = r.take(r.uvar() - 1); return None if x is None else x.decode()
def rarr(r, f): return [f() for _ in range(max(r.uvar() - 1, 0))]
def tags(r):
    for _ in range(r.uvar()): r.uvar(); r.take(r.uvar())
def ask_as(c, client, key, version, body, flexible=False):
    m = struct.pack(">hhi", key, version, 1) + st(client) + (b"\0" if flexible else b"") + body
    c.s.sendall(i32(len(m)) + m); return c.receive(flexible)

def coordinator(k, key, kind=0, seconds=30):
    return until(lambda: k.any(lambda c: c.coordinator(key, kind)), seconds)
def at_coordinator(k, key, kind, f, seconds=30):
    """f(connection to the coordinator) -> (error, ...), retried while the error is a passing one."""
    last = [(-1,)]
    def once():
        n = k.any(lambda c: c.coordinator(key, kind))
        if n is None: return False
        last[0] = k.call(n, f); return last[0][0] not in PASSING
    until(once, seconds, 0.05); return last[0]
def partition_for(key, partitions=16):
    h = 0
    for ch in key: h = (h * 31 + ord(ch)) & 0xFFFFFFFF
    return (0 if h == 1 << 31 else min(h, (1 << 32) - h)) % partitions
def key_in(partition, prefix):
    """A group id or transactional id that lies in this partition of its internal topic."""
    return next(x for x in (f"{prefix}-{i}" for i in range(10000)) if partition_for(x) == partition)

# The classic group protocol.
def subscription(topics, owned=None, user=b""):
    out = i16(0 if owned is None else 1) + arr(map(st, topics)) + blob(user)
    return out if owned is None else out + arr(st(t) + i32(len(ps)) + struct.pack(f">{len(ps)}i", *ps) for t, ps in owned.items())
def assignment(parts): return i16(0) + arr(st(t) + arr(map(i32, ps)) for t, ps in parts.items()) + i32(-1)
def send_join(c, group, member, protocols, instance=None, session=30000, rebalance=30000, kind="consumer"):
    c.send(11, 5, st(group) + i32(session) + i32(rebalance) + st(member) + st(instance) + st(kind) + arr(st(n) + blob(m) for n, m in protocols))
def joined(c):
    """(error, generation, leader, member id, {member id: metadata})"""
    r = c.receive(); _, e, generation = r.u("ihi"); r.str(); leader, member = r.str().decode(), r.str().decode()
    return e, generation, leader, member, {m: d for m, _, d in r.arr(lambda: (r.str().decode(), r.str(), r.take(r.u("i"))))}
def join(c, group, member, protocols, **kw):
    send_join(c, group, member, protocols, **kw); r = joined(c)
    return join(c, group, r[3], protocols, **kw) if r[0] == 79 else r
def send_sync(c, group, generation, member, parts={}, instance=None):
    c.send(14, 3, st(group) + i32(generation) + st(member) + st(instance) + arr(st(m) + blob(a) for m, a in parts.items()))
def synced(c): r = c.receive(); e = r.u("ih")[1]; return e, r.take(r.u("i"))
def sync(c, *a, **kw): send_sync(c, *a, **kw); return synced(c)
def heartbeat(c, group, generation, member, instance=None): return (c.ask(12, 3, st(group) + i32(generation) + st(member) + st(instance)).u("ih")[1],)

# The consumer protocol.
def beat_body(group, member, epoch, topics=None, pattern=None, owned=None, instance=None, rebalance=-1, assignor=None):
    if epoch == 0: owned, rebalance = {}, 30000 if rebalance < 0 else rebalance
    return (cst(group) + cst(member) + i32(epoch) + cst(instance) + cst(None) + i32(rebalance) + (b"\0" if topics is None else carr(map(cst, topics)))
            + cst(pattern) + cst(assignor) + (b"\0" if owned is None else carr(t + carr(map(i32, ps)) + b"\0" for t, ps in owned.items())) + b"\0")
def beaten(r):
    """(error, epoch, {topic id: partitions} or None, message)"""
    e = r.u("ih")[1]; message = rstr(r); rstr(r); epoch, _ = r.u("ii")
    def topic(): x = r.take(16), rarr(r, lambda: r.u("i")); tags(r); return x
    return e, epoch, dict(rarr(r, topic)) if r.u("b") == 1 else None, message
def beat(c, *a, client="adv", **kw): return beaten(ask_as(c, client, 68, 1, beat_body(*a, **kw), True))

# Offsets.
def commit(c, group, topic, offsets, generation=-1, member="", metadata=""):
    parts = carr(struct.pack(">iqi", p, o, -1) + cst(metadata) + b"\0" for p, o in offsets)
    r = c.ask(8, 9, cst(group) + i32(generation) + cst(member) + cst(None) + carr([cst(topic) + parts + b"\0"]) + b"\0", True)
    r.u("i"); r.uvar(); rstr(r); return (max(rarr(r, lambda: r.u("ihb")[1])),)
def offsets_of(c, group, stable=False):
    """(error, {(topic, partition): offset}); an offset that is refused is minus its error, less 1000"""
    r = c.ask(9, 7, cst(group) + b"\0" + bytes([stable]) + b"\0", True); r.u("i"); out = {}
    def topic():
        t = rstr(r)
        def part(): p, o, _ = r.u("iqi"); rstr(r); e = r.u("h"); tags(r); out[t, p] = -1000 - e if e else o
        rarr(r, part); tags(r)
    rarr(r, topic); return r.u("h"), out

# Transactions. `who` is (transactional id, producer id, epoch).
def stamp(who): return st(who[0]) + struct.pack(">qh", who[1], who[2])
def add_partitions_body(who, topic, parts): return stamp(who) + arr([st(topic) + arr(map(i32, parts))])
def add_partitions(c, who, topic, parts):
    r = c.ask(24, 1, add_partitions_body(who, topic, parts)); r.u("ii"); r.str(); return (max(r.arr(lambda: r.u("ih")[1])),)
def add_offsets(c, who, group): return (c.ask(25, 1, stamp(who) + st(group)).u("ih")[1],)
def commit_in(c, who, group, topic, offsets):
    r = c.ask(28, 1, st(who[0]) + st(group) + struct.pack(">qh", who[1], who[2]) + arr([st(topic) + arr(struct.pack(">iq", p, o) + st("") for p, o in offsets)]))
    r.u("ii"); r.str(); return (max(r.arr(lambda: r.u("ih")[1])),)
def end(c, who, is_commit): return (c.ask(26, 1, stamp(who) + bytes([is_commit])).u("ih")[1],)

class Bystander(threading.Thread):
    """Writes a record to each partition of a topic every 50 ms, and notes the longest that one of them went without an acknowledgement."""
    def __init__(s, k, topic, partitions):
        super().__init__(daemon=True); s.k, s.topic, s.is_over = k, topic, False
        s.last, s.worst = {p: time.time() for p in range(partitions)}, 0.0
        for p in s.last: threading.Thread(target=s.write, args=(p,), daemon=True).start()
    def write(s, p):
        c, turn = None, p
        while not s.is_over:
            try:
                if c is None:
                    turn += 1; leader = s.k.connect(s.k.brokers[turn % len(s.k.brokers)], 1).metadata(s.topic)[p][0]
                    c = s.k.connect(leader, 1)
                if c.produce(s.topic, p, batch([(b"k", b"v")]))[0]: c = None
                else: now = time.time(); s.worst = max(s.worst, now - s.last[p]); s.last[p] = now
            except (OSError, EOFError, KeyError): c = None
            time.sleep(0.05)
    def take(s):
        """The longest wait since the last call, counting one that is not over."""
        worst, s.worst = max(s.worst, time.time() - min(s.last.values())), 0.0; return worst
def peak_mb(k, i):
    try: return next(int(l.split()[1]) for l in open(f"/proc/{k.nodes[i]['pid']}/status") if l.startswith("VmHWM")) // 1024
    except (OSError, StopIteration): return 0
