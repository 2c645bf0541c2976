# A transaction of which a batch was given up is still shown in its other partitions

Open. A wrong answer. What [hiding it in one partition](given-up-batch-tears-a-transaction.md) has left. No fix is left to try that keeps the promise. One that would hide the transaction from later readers, where a header survives, is untried.

**How it shows.** A transaction writes a debit to one partition and a credit to another, and commits. Every replica of the credit is lost, and an operator gives it up. A `read_committed` consumer still gets the debit.
The same holds within a compacted topic, and below feature level 3.

**Cause.** The transaction was committed, and its other partitions have lost nothing.

**Fix.** None is possible that keeps the promise. The transaction cannot be whole, since the credit is on no disk. It cannot be absent either: its other partitions served it from its commit on,
before anybody knew of the loss, and the offsets that it committed for a group have replaced the earlier ones.

Nor can it be hidden from later readers in general. The coordinator forgets a transaction's partitions when it ends. If all that it wrote here is lost with the headers, nothing says which transaction that was, or that there was one.
Where a header survives, every partition of the cluster would have to be searched for the marker. That has not been built.

`hawser elect-unclean` warns of this, and names the producer ids that it knows, so that the application's owner can make up for them.

**Tests.** `a_torn_transaction_is_hidden_in_its_other_partitions_too` is expected to fail.
