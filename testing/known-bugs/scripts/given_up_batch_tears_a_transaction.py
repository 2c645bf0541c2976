"""A reader of committed records sees all of a transaction or none of it.

Two disks are lost, and two bytes are destroyed in a sorted batch of the third: the credit of a committed transaction. The operator does what `hawser status` says.
The journal is sealed and sorted after a second here, in place of 40."""
from lib_known import *

c = Cluster(settings=["storage.journal_file_age=1s", "storage.sort_delay=1s"]); c.create("t", [[1, 2, 3]]); n, pid, epoch = begin_txn_producer(c, "billing")
assert c.call(n, lambda k: add_partition(k, "billing", pid, epoch, "t")) == 0
for sequence, v in enumerate((b"debit-100", b"credit-100")): assert c.produce("t", 0, batch([(None, v)], pid, epoch, sequence, txn=True), txn="billing")[0] == 0
assert c.call(n, lambda k: end_txn(k, "billing", pid, epoch, True)) == 0
for _ in range(8): time.sleep(1); write(c, "t", [b"later"])
blackout(c); wipe(c, 2); wipe(c, 3); assert any(path.endswith(".segment") for path, _ in places(c, 1, b"credit-100"))
for path, at in [] if CONTROL else places(c, 1, b"credit-100"): overwrite(path, at + 8, b"\xff\xff")
for i in c.nodes: c.start(i)
if served(c, "t", seconds=20) is None: say(c.cli("elect-unclean", "t", 0, "--accept-loss")[1]); served(c, "t")
seen = read_committed(c, "t"); assert b"later" in seen; seen = [v for v in seen if v != b"later"]
verdict(seen in ([], [b"debit-100", b"credit-100"]), f"of the committed transaction, a read_committed consumer gets {seen}")
