"""A firewall between the nodes of a cluster. Needs root and nft, in a network namespace of its own."""
from lib import *

FIRST_GROUP: int = 7000


def mark_nodes(c: Cluster) -> None:
    """Restarts each node under a group id of its own, which tells its packets from the others'."""
    for i in c.nodes:
        c.kill(i, signal.SIGTERM)
        c.start(i, group=FIRST_GROUP + i)
        assert c.cli("status", "--wait", "60s")[0] == 0


def block(c: Cluster, pairs: list[tuple[int, int]]) -> None:
    """Drops the connections that the first node of each pair opens to the second. CONTROL=1 drops none."""
    rules: str = "".join(f"meta skgid {FIRST_GROUP + a} tcp dport {c.nodes[b]['peer'].rsplit(':', 1)[1]} meta mark set 7; " for a, b in pairs)
    if not CONTROL:  # a packet that is dropped on its way out would be reported to its sender
        subprocess.run(["nft", "table inet firewall { chain out { type filter hook output priority 0; " + rules + "}; "
                        "chain in { type filter hook input priority 0; meta mark 7 drop; }; }"], check=True)
        atexit.register(unblock)


def unblock() -> None:
    subprocess.run(["nft", "delete table inet firewall"], stderr=subprocess.DEVNULL)


def write_steadily(c: Cluster, topic: str, partitions: int, seconds: float, within: float) -> bool:
    """Whether there comes a time of so many seconds in which each partition takes each write within five."""
    began = since = time.time()
    while time.time() - since < seconds and since - began < within:
        if any(c.produce(topic, p, batch([(None, b"scan")]), 5)[0] for p in range(partitions)):
            since = time.time()
        time.sleep(0.2)
    return since - began < within
