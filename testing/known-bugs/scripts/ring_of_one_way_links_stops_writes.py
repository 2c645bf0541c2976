"""Three brokers of which each can connect to only one other, in a ring, must take writes again.

The links need the node secret, which the two ends of a tunnel must prove to each other.
"""
from lib_firewall import *

secret = tempfile.NamedTemporaryFile("w", dir=SCRATCH)
print(os.urandom(32).hex(), file=secret, flush=True)
c = Cluster(settings=[f"security.node_secret_file={secret.name}"])
c.create("t", [[1, 2, 3], [2, 3, 1], [3, 1, 2]])
mark_nodes(c)
assert write_steadily(c, "t", 3, 1, 30)
block(c, [(1, 2), (2, 3), (3, 1)])
if not write_steadily(c, "t", 3, 20, 60):
    verdict(False, "the partitions took no writes for a minute")
unblock()
verdict(write_steadily(c, "t", 3, 5, 30) and c.cli("status", "--wait", "60s")[0] == 0, c.cli("status")[1].splitlines()[0])
