# A commit is acknowledged and then aborted, if its coordinator has lost a part of its transaction

Open. A wrong answer (P21). Found by following the orders of events around a skip.

**How it shows.** Every copy of the tail of `__transaction_state` is lost, and its leader skips offsets. A producer that has finished its writes then asks to commit, and is told that it has. Its records are intact, but are aborted later. There are three orders:

- In transactions v1, the tail had the transaction's start. The commit passes for a repeat of the one before.
- In transactions v1, the tail also had the end of the transaction before. The coordinator commits that one again, and the partition drops the marker as a repeat.
- In either protocol, the tail had the addition of one partition. The others commit, and that one gets no marker.

**Cause.** Only a write makes a partition compare its state with the coordinator's. EndTxn names neither the transaction's partitions nor, in v1, the transaction.

**Fix.** Tried and undone: after a skip, abort an open transaction at its commit, and refuse a repeated commit. That refused all three. But a coordinator cannot tell a skip that lost nothing, which is the usual kind, so correct producers then got errors that stock clients take as fatal.
`commits_and_open_transactions_outlast_a_skip_in_the_coordinators_own_logs` failed. Not tried: an error after which each client aborts and goes on, or asking every leader for the producer's open transactions before its first commit after a skip.

**Tests.** `a_commit_is_not_taken_for_a_repeat_by_a_coordinator_that_has_lost_its_transaction`, `a_commit_is_not_taken_for_that_of_the_transaction_before_whose_end_was_skipped` and `a_commit_holds_in_a_partition_whose_addition_the_coordinator_skipped` are expected to fail.
