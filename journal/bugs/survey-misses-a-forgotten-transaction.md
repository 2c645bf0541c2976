# A commit was acknowledged and aborted, if its coordinator had lost a part of its transaction and no leader showed that in time

Status: fixed, wrong answer

Fixed. A wrong answer (P21). Found by the fixer of [the wider bug](commit-is-granted-for-a-forgotten-transaction.md), by reading.

**How it showed.** Every copy of the tail of `__transaction_state` was lost, and its leader skipped offsets. A producer was told that it had committed, but its records were aborted, in two cases:

- The tail had the addition of a partition that was offline, or out of the coordinator's reach. The commit came more than five seconds after the coordinator's load, or within two seconds of the transaction's timeout.
- The tail had the transaction's abort, because another producer had taken over the transactional id. The partitions had the abort marker, so they listed nothing as open, and the fenced producer asked to commit.

**Cause.** The coordinator refused a commit only if a leader listed an open transaction that it did not know, and it stopped waiting for those lists.

**Fix.** A producer's first commit after a skip waits until every partition has answered. Each is also asked whether it knows that producer by a later epoch (`coordinator/src/transactions/inquiry.rs`), since an abort that fences raises it.
If one does, the commit is refused with `INVALID_TXN_STATE`, unless the marker with that epoch is [the commit itself](forgotten-commit-ends-in-two-ways.md). Asking only the known partitions would not do: the tail may have had the whole transaction.

Refusing every first commit after a skip was built earlier, and undone. It aborts whole transactions after a skip that has lost nothing, even if all partitions are there to say so.

**Cost.** While any partition of the cluster is offline, a producer that has not ended a transaction or started again since the skip cannot commit. Its transaction times out, and its next one commits as usual.
That is so even if the skip has lost nothing, and however long ago it was. A v1 producer that only repeats a commit gets no answer but a retriable error until the partition is back.
With all partitions there, the first commit waits for one more round of questions, in which every leader looks the producer up in every partition. There are two new messages at feature level 3.

**Tests.** `a_commit_is_not_granted_for_a_forgotten_transaction_in_a_silent_partition` and `a_commit_is_not_granted_to_a_producer_whose_fencing_was_skipped` were expected failures until the fix.
`nor_is_it_if_its_whole_transaction_was_skipped_too_and_its_partition_has_archived_it` fails without it too. `a_silent_partition_costs_a_producer_only_its_first_transaction` shows the cost, and `a_commit_that_was_not_lost_is_granted_again_after_a_skip` is a control.
`a_transaction_that_is_known_in_full_commits_once_the_leaders_have_answered` replaces a story that demanded a commit without their answers, which is the first case above. It demands the same outcomes.

**Review.** On real processes, with Java 3.9 and 4.4 and librdkafka, the tail had a fencing, an addition or a whole transaction. Beside a silent partition, ten such commits were granted before the fix, and then aborted in whole or in part.
After it none was, whether that partition came back at once, late or only after the timeout, or the coordinators restarted again. If the coordinator knows of no open transaction, nothing times out there, and the commit waits until its client gives up.
Restarts of everything with a broker dead or late gave no wrong outcome and left nothing open, at levels 2 and 3. Two runs with a crash and a dead broker stayed offline, as documented, and were not checked.
After such a skip, 3,000 open transactions among 3,000 partitions committed within a second of each other.
With one unrelated partition offline, 15 and 17 of 21 producers lost a transaction, with a fatal error, and went on once created anew. By reading, the story that was replaced has a successor that is as strict, but for the commit without answers.
