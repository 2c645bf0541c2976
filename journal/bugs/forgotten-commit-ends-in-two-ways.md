# A commit that its coordinator has lost is aborted in the partitions that its markers had not reached

Open. A wrong answer. Found by reading.

**How it shows.** A commit is acknowledged, and its markers reach only some partitions. Every copy of the tail of `__transaction_state` is then lost, with the transaction's record. The other partitions abort it, at the producer's next transaction
or after `broker.coordinator.max_transaction_timeout`. Its records are intact, but a `read_committed` consumer gets only a part.

**Cause.** A transaction that no coordinator knows counts as aborted. Nobody asks the other partitions.

**Fix.** [The survey](commit-is-granted-for-a-forgotten-transaction.md) now finds the part that is open, but cannot tell its outcome. In transactions v1, no question to the partitions can. These two histories leave the same
batches and markers, and the same state at the coordinator:

1. One transaction writes a debit and a credit, and commits. Only the debit's partition gets the marker.
2. One transaction writes the debit and commits. The next writes the credit, and never commits.

The credit must be committed in the first and aborted in the second. Only the lost records told them apart, since a v1 batch does not name its transaction. It is aborted, lest records be shown that nobody committed.

Not tried: a leader could log the transaction's serial number before its first batch, which adds a record to every transaction in every partition. In v2 the epoch names the transaction already.
Either way every partition would be asked for that transaction's marker, and the abort would wait for all that are offline.

**Tests.** `a_commit_that_its_coordinator_has_lost_has_one_outcome_in_all_partitions` has the first history, and is expected to fail. `a_transaction_that_only_follows_a_lost_commit_is_not_committed_with_it` has the second, and passes.
