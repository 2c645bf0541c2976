"""A run of lost packets on one connection must not get its broker fenced.

The connections that the brokers have to the controllers lose every packet for three seconds, and others lose none.
Needs root and nft, in a network namespace of its own. CONTROL=1 loses no packets.
"""
from lib import *

c = Cluster()
controllers: list[int] = [i for i in c.nodes if i not in c.brokers]
for i in c.brokers:  # the group id tells the brokers' packets from the controllers'
    c.kill(i, signal.SIGTERM)
    c.start(i, group=7000)
    assert c.cli("status", "--wait", "60s")[0] == 0


def fencings() -> int:
    return sum(c.log(i).count("no heartbeat for") for i in controllers)


ports: set[int] = {int(c.nodes[i]["peer"].rsplit(":", 1)[1]) for i in controllers}
sockets: list[list[int]] = [[int(it.split(":")[1], 16) for it in line.split()[1:3]] for line in open("/proc/net/tcp").readlines()[1:]]
unlucky: str = ", ".join({f"{local} . {remote}" for local, remote in sockets if remote in ports})
before: int = fencings()
if not CONTROL:  # a packet that is dropped on its way out would be reported to its sender
    subprocess.run(["nft", "table inet lossy { chain out { type filter hook output priority 0; meta skgid 7000 meta mark set 7; }; "
                    "chain in { type filter hook input priority 0; meta mark 7 tcp sport . tcp dport { " + unlucky + " } drop; }; }"], check=True)
    atexit.register(lambda: subprocess.run(["nft", "delete table inet lossy"], stderr=subprocess.DEVNULL))
time.sleep(3)
verdict(fencings() == before, f"{fencings() - before} running brokers were fenced")
