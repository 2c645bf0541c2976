"""Overload must not be mistaken for failure (docs/internals/architecture.md, "Detecting failures").

Six brokers lose three in ten of their packets to the controllers, as on a saturated link. Most heartbeats would still arrive, so none of them
may be fenced within two minutes. All settings are the defaults. Needs root and nft, in a network namespace of its own. CONTROL=1 loses no packets.
Chance alone can fail it, so it is run by hand. The test is run_of_losses_fences_a_broker.py.
"""
from lib import *

c = Cluster(brokers=6); controllers = [i for i in c.nodes if i not in c.brokers]
for i in c.brokers:   # the group id tells the brokers' packets from the controllers'
    c.kill(i, 15); c.start(i, group=7000); assert c.cli("status", "--wait", "60s")[0] == 0
def fencings(): return sum(c.log(i).count("no heartbeat for") for i in controllers)
before, ports = fencings(), ", ".join(c.nodes[i]["peer"].rsplit(":", 1)[1] for i in controllers)
if not CONTROL:   # a packet that is dropped on its way out would be reported to its sender
    subprocess.run(["nft", "table inet lossy { chain out { type filter hook output priority 0; meta skgid 7000 numgen random mod 10 < 3 meta mark set 7; }; "
                    "chain in { type filter hook input priority 0; meta mark 7 tcp dport { " + ports + " } drop; }; }"], check=True)
    atexit.register(lambda: subprocess.run(["nft", "delete table inet lossy"], stderr=subprocess.DEVNULL))
began = time.time(); until(lambda: fencings() > before, 120, 1)
verdict(fencings() == before, f"{fencings() - before} running brokers were fenced in {time.time() - began:.0f} s")
