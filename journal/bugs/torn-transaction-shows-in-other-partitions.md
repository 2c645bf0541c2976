# A transaction of which a batch was given up can still be shown in part

Status: open

Open in part. Fixed at feature levels 5 and 6 where a header and the marker survive. The rest is a [limit of the guarantees](../../docs/guarantees.md#transactions-in-doubt).
What [hiding it in one partition](given-up-batch-tears-a-transaction.md) had left. Found by a developer or a reviewer, and shown on processes by a tester.

**How it showed.** A transaction writes a debit to one partition and a credit to another, and commits. Every replica of the credit is lost, and an operator gives it up. A `read_committed` consumer still got the debit.

**Cause.** The transaction was committed, and its other partitions have lost nothing. Its coordinator has forgotten which they were.

**Fix.** The replica reports the serial number in the torn transaction's marker, and the election records it with the producer id for the whole cluster.
When a reader of any partition meets a batch of that producer, the broker reads the headers on to its next markers, and hides what that transaction wrote. `read_uncommitted` consumers still get it, and the plan says so.

The first design had every leader search its whole log at once, and report the ranges to the controller. That reads every header in the cluster just when disks have been lost, shows the part until each search ends,
and needs a way to tell that all have. A search on demand stores nothing, and is the same on followers and after restarts.

**In a compacted topic** the partition that loses the batch hides the transaction too, if it begins beyond every goal of compaction that a replica reports. The write-off lists it, and compaction takes it for aborted, so the keys keep their earlier values.
The leader raises no goal past it meanwhile. The election begins a new leader epoch, so no follower gets a goal before it has the list. The same list keeps a transaction hidden if its topic is compacted later.

One that begins before a goal may have replaced earlier values, and to hide it would make those keys vanish. It is put in doubt, and the operator chooses.
We first left such a one shown. The tester's script then failed in one run of two. Of six runs now, four hide the transaction and two put it in doubt.

Keeping the hidden records through compaction was dropped on paper: one would outlast its key's tombstone, and bring the key back for `read_uncommitted` consumers.

**Cost.** An unclean election in a compacted topic waits for a read of the headers, and its hidden records can be read only until compaction. A reader of another partition gets empty answers for a tick or more, once for each replica and restart. The metadata keeps about 30 bytes for each torn transaction, for good.
The offsets that the transaction committed stay, so a job that reads, processes and writes must make up for all of its output, and not only for the lost part.

**At level 6.** In another partition that is compacted, the replica whose reader meets the transaction reports its offsets, and the controller puts them in doubt. Each replica deciding for itself would let one remove the torn value and another the earlier one, and a backfill from both would lose the key.
The search there begins at the log's start, so that the operator decides on the whole transaction, and passes the holes that compaction has left. Compaction does not wait for it.
A committed transaction in doubt keeps its serial number, so an operator's abort hides it everywhere. Brokers put the list into the object store, and [a restore leaves those in doubt](../restores-in-doubt.md).

**What is left.**

| case | why |
|---|---|
| Readers that were past it before the loss | No cure is possible. The transaction was whole when they read it |
| All that it wrote in the partition is lost with the headers | No cure is possible. The same disks would result had another producer written those offsets |
| Its marker is lost | It is in doubt where it has lost batches, but an abort there leaves its other partitions as they are. Batches carry no serial number, and the coordinator merges a producer's outcomes into runs. So the same disks result whichever of the producer's transactions between two surviving markers wrote here. Putting all of those in doubt in every partition would be a cure, and is not built |
| A mirror shows a part until it has heard of the loss, which takes up to 5 s and waits while it is paused | No cure is possible. It copies each partition by itself, so it may have shown the debit before the credit was copied, and before the loss |

**Tests.** `a_torn_transaction_is_hidden_in_its_other_partitions_too`. `a_torn_transaction_is_hidden_in_a_compacted_topic_too`, `compaction_removes_a_hidden_transaction_on_every_replica_and_keeps_the_earlier_value`, and `a_torn_transaction_that_may_have_replaced_earlier_values_is_left_to_the_operator`.
`a_key_does_not_vanish_behind_a_hidden_record_if_the_topic_is_compacted_later` now demands the earlier value, where it took the torn one. `a_torn_transaction_is_in_doubt_in_another_partition_that_is_compacted`, `a_transaction_in_doubt_that_the_operator_aborts_is_hidden_in_its_other_partitions_too`.
