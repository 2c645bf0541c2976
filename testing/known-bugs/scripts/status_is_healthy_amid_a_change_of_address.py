"""`hawser status` is not healthy while a node has a controller's old address (P48).

A standby moves to another port, and only the controllers are restarted with it. With CONTROL=1 the brokers are too.
"""
from lib_known import *

c = Cluster()
addresses: dict[int, str] = {i: node["peer"] for i, node in c.nodes.items() if i not in c.brokers}
moved: int = min(addresses)
with socket.create_server(("127.0.0.1", 0)) as free:
    addresses[moved] = f"127.0.0.1:{free.getsockname()[1]}"
c.nodes[moved]["command"] += [f"--set={key}.peer={addresses[moved]}" for key in ("listen", "advertise")]


def is_healthy() -> bool:
    return c.cli("status", "--wait", "30s")[0] == 0


assert is_healthy()
for i in [*sorted(addresses), *(c.brokers if CONTROL else [])]:
    c.kill(i, 15)
    c.nodes[i]["command"].append("--set=controllers=" + ",".join(f"{n}@{at}" for n, at in addresses.items()))
    c.start(i)

healthy: bool = is_healthy()
verdict(healthy == bool(CONTROL), f"the brokers have the new address: {bool(CONTROL)}; healthy: {healthy}")
