"""A run of lost packets on the connection that carries the controller's answers must not get its broker fenced.

The connections that the controllers have to one broker lose every packet for three seconds, and others lose none.
Needs root and nft, in a network namespace of its own. CONTROL=1 loses no packets.
"""
from lib_firewall import *

c = Cluster()
controllers: list[int] = [i for i in c.nodes if i not in c.brokers]
mark_nodes(c)


def fencings() -> int:
    return sum(c.log(i).count("no heartbeat for") for i in controllers)


port: int = int(c.nodes[1]["peer"].rsplit(":", 1)[1])
sockets: list[list[int]] = [[int(it.split(":")[1], 16) for it in line.split()[1:3]] for line in open("/proc/net/tcp").readlines()[1:]]
unlucky: str = ", ".join({f"{local} . {remote}" for local, remote in sockets if remote == port})
groups: str = ", ".join(str(FIRST_GROUP + i) for i in controllers)
before: int = fencings()
if not CONTROL:
    subprocess.run(["nft", "table inet firewall { chain out { type filter hook output priority 0; meta skgid { " + groups + " } meta mark set 7; }; "
                    "chain in { type filter hook input priority 0; meta mark 7 tcp sport . tcp dport { " + unlucky + " } drop; }; }"], check=True)
    atexit.register(unblock)
time.sleep(3)
verdict(fencings() == before, f"{fencings() - before} running brokers were fenced")
