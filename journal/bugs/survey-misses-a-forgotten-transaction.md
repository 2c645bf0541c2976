# A commit is acknowledged and aborted, if its coordinator has lost a part of its transaction and no leader shows that in time

Open. A wrong answer (P21). Found by the fixer of [the wider bug](commit-is-granted-for-a-forgotten-transaction.md), by reading.

**How it shows.** Every copy of the tail of `__transaction_state` is lost, and its leader skips offsets. A producer is told that it has committed, but its records are aborted, in two cases:

- The tail had the addition of a partition that is offline, or out of the coordinator's reach. The commit comes more than five seconds after the coordinator's load, or within two seconds of the transaction's timeout.
- The tail had the transaction's abort, because another producer had taken over the transactional id. The partitions have the abort marker, so they list nothing as open, and the fenced producer asks to commit.

**Cause.** The coordinator refuses a commit only if a leader lists an open transaction that it does not know.

**Fix.** Refusing every first commit after a skip closes both. It was built and undone, since it aborts whole transactions after a skip that has lost nothing.
Waiting for every partition does the same through their timeouts, and lets one offline partition stop all those producers.
Not tried, for the second case: asking a transaction's known partitions for the outcome of its marker. A partition's producer state keeps only the marker's serial number, and a commit marker there must not be refused.

**Tests.** `a_commit_is_not_granted_for_a_forgotten_transaction_in_a_silent_partition` and `a_commit_is_not_granted_to_a_producer_whose_fencing_was_skipped` are expected to fail.
