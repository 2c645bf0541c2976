# A commit that its coordinator has lost is aborted in the partitions that its markers had not reached

Open. A wrong answer. Found by reading.

**How it shows.** A commit is acknowledged, and its markers reach only some partitions. Every copy of the tail of `__transaction_state` is then lost, with the transaction's record. The other partitions abort it, at the producer's next transaction
or after `broker.coordinator.max_transaction_timeout`. Its records are intact, but a `read_committed` consumer gets only a part.

**Cause.** A transaction that no coordinator knows counts as aborted. Nobody asks the other partitions.

**Fix.** None has been tried. Every leader could first be asked for a marker of that producer. Nothing says which partitions the transaction had, so the abort, and the producer's next transaction, would wait for every offline partition in the cluster.

**Tests.** `a_commit_that_its_coordinator_has_lost_has_one_outcome_in_all_partitions` is expected to fail.
