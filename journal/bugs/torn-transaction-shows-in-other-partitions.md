# A transaction of which a batch was given up is still shown in its other partitions

Open. A [limit of the guarantees](../../docs/guarantees.md#what-no-broker-can-cure). A wrong answer. What [hiding it in one partition](given-up-batch-tears-a-transaction.md) has left. No fix is left to try that keeps the promise. One that would hide the transaction from later readers, where a header survives, is untried. Found by a developer or a reviewer; which of them was not recorded.

**How it shows.** A transaction writes a debit to one partition and a credit to another, and commits. Every replica of the credit is lost, and an operator gives it up. A `read_committed` consumer still gets the debit.
The same holds within a compacted topic, and below feature level 3.

**Cause.** The transaction was committed, and its other partitions have lost nothing.

**Fix.** None is possible that keeps the promise. The transaction cannot be whole, since the credit is on no disk. It cannot be absent either: its other partitions served it from its commit on,
before anybody knew of the loss, and the offsets that it committed for a group have replaced the earlier ones.

Nor can it be hidden from later readers in general. The coordinator forgets a transaction's partitions when it ends. If all that it wrote here is lost with the headers, nothing says which transaction that was, or that there was one.
Where a header survives, every partition of the cluster would have to be searched for the marker. That has not been built. It would go like this:

1. The replica reports the serial number in the torn transaction's marker. With the producer id, that names the transaction in every partition.
2. The election records the pair for the whole cluster. Each leader reads its headers back for that marker, and reports the range from the producer's previous marker up to it.
3. The controller adds each range to that partition's hidden ones, and drops the pair once every partition has answered.

What could go wrong:

- It reads the headers of every log in the cluster, just when disks have been lost. An offline partition keeps the pair alive, and shows its part from its return until it has been searched.
- If the previous marker is lost, the range takes in a whole transaction. A marker that is still on its way is missed, so the search must wait for the transaction's end. An unclean election of the coordinator's log can lose serial numbers.
- A partition that has a write-off is treated as one that may have lost producer state, so the ranges need a field of their own.
- Compacted topics and a group's offsets cannot be hidden. So a job that reads, processes and writes keeps its advanced offsets, and loses the intact part of its output as well. That can be worse than the bug, and would have to be the operator's choice.

`hawser elect-unclean` warns of this, and names the producer ids that it knows, so that the application's owner can make up for them.

**Tests.** `a_torn_transaction_is_hidden_in_its_other_partitions_too` is expected to fail.
