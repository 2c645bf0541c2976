"""Writes must go on although each broker has lost its link to another controller, and a broker must be able to restart then."""
from lib_firewall import *

c = Cluster()
c.create("t", [[1, 2], [2, 3], [3, 1]], min_insync_replicas=2)
mark_nodes(c)
cuts: list[tuple[int, int]] = list(zip(c.brokers, [i for i in c.nodes if i not in c.brokers]))
block(c, cuts + [(b, a) for a, b in cuts])
time.sleep(30)
if until(lambda: any(len(c.state("t", p)[2]) < 2 or c.produce("t", p, batch([(None, b"scan")]), 5)[0] for p in range(3)), 60):
    verdict(False, "a partition is under min ISR, or takes no write")
for i in c.brokers:
    c.kill(i)
    c.start(i, group=FIRST_GROUP + i)
    if not write_steadily(c, "t", 3, 1, 60):
        verdict(False, f"broker {i} has not come back")
verdict(True, "writes went on, and each broker came back after a crash")
