"""The status must not be healthy while the two standby controllers cannot reach each other, since the loss of the third then stops the cluster (P48)."""
import re

from lib import CONTROL, Cluster, until, verdict
from lib_firewall import block, mark_nodes

c = Cluster(brokers=1)
mark_nodes(c)
found: re.Match[str] | None = re.search(r"Controller (\d+) is active", c.cli("status")[1])
assert found
one, other = (it for it in c.nodes if it not in c.brokers and it != int(found[1]))
block(c, [(one, other), (other, one)])
verdict(CONTROL or bool(until(lambda: c.cli("status")[0] == 2, 20, 1)), "the status must be degraded within 20 s")
