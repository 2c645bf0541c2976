"""A hung disk holds writes up for about `broker.stall_timeout`.

One disk hangs on each of three brokers of six, and every partition keeps two healthy replicas. With CONTROL=1 only two hang.
"""
from lib_known import *

c = Cluster(brokers=6, disks=3, settings=["testing.fault_injection=true"])
placements: dict[str, list[int]] = {"a": [1, 2, 4], "b": [2, 3, 5], "c": [3, 1, 6]}


def place(topic: str, broker: int, folder: str) -> None:
    request = arr([st(folder) + arr([st(topic) + arr([i32(0)])])])
    assert until(lambda: c.connect(broker).ask(34, 1, request).b[-2:] == b"\0\0", 30)


for topic, brokers in placements.items():
    c.create(topic, [brokers])
    for broker in brokers:
        place(topic, broker, c.nodes[broker]["disks"][broker != brokers[0]])
        assert until(lambda: "MOVING" not in c.cli("status", "--wait", "60s")[1], 60)
assert until(lambda: all(c.state(topic)[0] == brokers[0] for topic, brokers in placements.items()), 60)
writers = [Writer(c, topic) for topic in placements]
time.sleep(2)
for broker in (1, 2, 3)[CONTROL:]:
    threading.Thread(target=c.cli, args=("fault", "--http", c.nodes[broker]["http"], "--disk", "0", "hang")).start()
time.sleep(15)
longest = max(writer.longest() for writer in writers)
verdict(longest < 10, f"a partition with two healthy replicas took no write for {longest:.0f} s")
