# A commit that its coordinator has lost is aborted in the partitions that its markers had not reached, under transactions v1 or beside a silent partition

Open under transactions v1, and if a partition stays silent. A wrong answer. Found by reading.

**How it shows.** A commit is acknowledged, and its markers reach only some partitions. Every copy of the tail of `__transaction_state` is then lost, with the transaction's record. The other partitions abort it, at the producer's next transaction
or after `broker.coordinator.max_transaction_timeout`. Its records are intact, but a `read_committed` consumer gets only a part.

**Cause.** A transaction that no coordinator knows counts as aborted. Nobody asked the other partitions.

**Fix.** In part. [The survey](commit-is-granted-for-a-forgotten-transaction.md) finds the part that is open, and then asks every partition for that producer's state, which now says whether its last batch is a commit marker.
In transactions v2 the epoch names the transaction, and its marker has the next one. If all that the partitions have of their newest epoch is one commit marker, the coordinator decides that commit again, and sends it wherever the epoch before is open.
A timeout, an InitProducerId and a leader's search for orphans wait up to five seconds for the answers. Then the coordinator goes by those that it has, lest one offline partition hold up the readers of all others.
So the transaction still ends in two ways if only silent partitions have its marker, or if one whose addition was lost stays silent. A repeat of its commit is granted only if all have answered.

In v1 a lost commit is completed only if its producer repeats it, and the coordinator knows all its partitions. Otherwise no question to the partitions can tell the outcome. These two histories leave the same
batches and markers, and the same state at the coordinator:

1. One transaction writes a debit and a credit, and commits. Only the debit's partition gets the marker.
2. One transaction writes the debit and commits. The next writes the credit, and never commits.

The credit must be committed in the first and aborted in the second. Only the lost records told them apart, since a v1 batch does not name its transaction. It is aborted, lest records be shown that nobody committed.

Not tried: a leader could log a v1 transaction's serial number before its first batch, which adds a record to every transaction in every partition.

**Cost.** While a partition is silent after a skip, a new instance of a producer, or the timeout of its transaction, waits up to five seconds at each new coordinator, until that id has ended a transaction or started again.
A repeated commit [waits for silent partitions too](survey-misses-a-forgotten-transaction.md), so it no longer completes a transaction whose marker only they have. The producer state keeps its layout: it notes the commit marker where it remembers no batch.

**Tests.** `a_v2_transaction_whose_decision_was_lost_has_one_outcome_in_all_partitions`, `its_producer_is_granted_the_commit_again_and_goes_on`, `a_new_instance_of_its_producer_does_not_abort_it_before_the_leaders_have_answered`
and `a_repeated_commit_that_waits_for_a_silent_partition_does_not_time_out_in_half_of_its_own` fail without the fix. `a_v2_transaction_that_only_follows_a_lost_commit_is_not_committed_with_it` is the control.
`a_commit_that_its_coordinator_has_lost_has_one_outcome_in_all_partitions` has the first v1 history, and is expected to fail. `a_transaction_that_only_follows_a_lost_commit_is_not_committed_with_it` has the second, and passes.
`a_lost_v2_commit_has_one_outcome_though_the_partition_with_its_marker_stays_silent` is expected to fail.

**Review.** On real processes, a lost commit of Java 4.4 ended in one way with all partitions there, with one 14 s late, and with a new instance of its producer. Before the fix it ended in two. The open cases showed as described, with Java 3.9 and librdkafka too.
The case that the fix has made worse showed twice: a v1 commit is repeated, and the only partition with its marker stays silent beyond the timeout. It was whole before, and is now torn, while its producer is told that it is fenced.
The old bug was worse. In the same history it granted ten commits that were then aborted, and it needed no lost answer and only five seconds of silence.
