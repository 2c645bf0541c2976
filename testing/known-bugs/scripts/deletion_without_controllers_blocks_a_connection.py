"""With all controllers down, traffic goes on. Kafka Streams' rebalance asks on the connection on which it has sent DeleteRecords.

CONTROL=1 leaves the controllers running.
"""
from lib import *

c = Cluster()
c.create("scans", [[1, 2, 3]])
assert c.produce("scans", 0, batch([(None, b"parcel")]))[0] == 0
for controller in [] if CONTROL else [node for node in c.nodes if node not in c.brokers]:
    c.kill(controller)
connection, began = c.connect(1, 60), time.time()
connection.send(21, 1, arr([st("scans") + arr([struct.pack(">iq", 0, 1)])]) + i32(30_000))
connection.send(18, 0, b"")
connection.receive()
connection.receive()
verdict(time.time() - began < 15, f"a request behind DeleteRecords waited for {time.time() - began:.0f} s")
