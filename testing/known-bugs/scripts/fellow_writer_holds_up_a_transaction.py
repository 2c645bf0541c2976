"""No user can hold up or fence another's producer.

A producer has a transaction open, with a timeout of 5 s. Another user of the topic sends one Produce with 20,000 batches under that producer's id and
its own transactional id. All of them are refused. The producer's next batch must be stored, and its transaction must commit.
With CONTROL=1 the other user writes under an id that nobody has.
"""
from lib_known import *

c = secure_cluster("truck", "mallory"); c.create("t", [[1, 2, 3]])
for user in ("truck", "mallory"): c.acl(user, 2, "t"); c.acl(user, 5, user)
coordinator, pid, epoch = begin_txn_producer(c, "truck", 5000)
elsewhere = next(name for name in (f"mallory-{i}" for i in range(100)) if begin_txn_producer(c, name)[0] != 1)
truck, mallory, to_coordinator = c.connect(1, 600, "truck"), c.connect(1, 600, "mallory"), c.connect(coordinator, user="truck")
def send(sequence): return truck.produce("t", 0, batch([(None, b"scan")], pid, epoch, sequence, txn=True), "truck")[0]

assert until(lambda: add_partition(to_coordinator, "truck", pid, epoch, "t") == 0, 30) and send(0) == 0
forged = batch([(None, b"x")], pid + 12345 if CONTROL else pid, epoch, 0, txn=True)
mallory.send(0, 7, st(elsewhere) + struct.pack(">hi", -1, 30000) + arr([st("t") + arr([i32(0) + i32(len(forged)) + forged] * 20000)]))
time.sleep(0.5); began = time.time()
written = send(1); waited = time.time() - began
ended = end_txn(to_coordinator, "truck", pid, epoch, True)
verdict(written == ended == 0, f"the producer's batch was answered with error {written} after {waited:.1f} s, and its commit with error {ended}")
