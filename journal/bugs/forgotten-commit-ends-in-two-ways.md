# A commit that its coordinator had lost was aborted in the partitions that its markers had not reached

Status: fixed, wrong answer

Fixed. A wrong answer. Found by reading.

**How it showed.** A commit is acknowledged, and its markers reach only some partitions. Every copy of the tail of `__transaction_state` is then lost, with the transaction's record. The other partitions abort it, at the producer's next transaction
or after `broker.coordinator.max_transaction_timeout`. Its records are intact, but a `read_committed` consumer gets only a part.

**Cause.** A transaction that no coordinator knows counts as aborted. Nobody asked the other partitions.

**Fix.** No timer ends such a transaction. Its producer id is retired, and it is [left to the operator](../transactions-in-doubt.md).

**Tests.** `a_commit_that_its_coordinator_has_lost_has_one_outcome_in_all_partitions` was an expected failure. It now has both protocols, and every tail of the transaction's records.

**Earlier attempts,** which that has replaced. In part. [The survey](commit-is-granted-for-a-forgotten-transaction.md) finds the part that is open, and then asks every partition for that producer's state, which now says whether its last batch is a commit marker.
In transactions v2 the epoch names the transaction, and its marker has the next one. If all that the partitions have of their newest epoch is one commit marker, the coordinator decides that commit again, and sends it wherever the epoch before is open.
A timeout, an InitProducerId and a leader's search for orphans wait up to five seconds for the answers. Then the coordinator goes by those that it has, lest one offline partition hold up the readers of all others.
So the transaction still ends in two ways if only silent partitions have its marker, or if one whose addition was lost stays silent. A repeat of its commit is granted only if all have answered.

In v1 a lost commit is completed only if its producer repeats it, and the coordinator knows all its partitions. Otherwise no question to the partitions can tell the outcome. These two histories leave the same
batches and markers, and the same state at the coordinator:

1. One transaction writes a debit and a credit, and commits. Only the debit's partition gets the marker.
2. One transaction writes the debit and commits. The next writes the credit, and never commits.

The credit must be committed in the first and aborted in the second. Only the lost records told them apart, since a v1 batch does not name its transaction. It is aborted, lest records be shown that nobody committed.

Not tried: a leader could log a v1 transaction's serial number before its first batch, which adds a record to every transaction in every partition.
