# A transaction of which a batch was given up can still be shown in part

Open in part. Fixed at feature level 5 where a header survives and the topics are not compacted. The rest is a [limit of the guarantees](../../docs/guarantees.md#transactions-in-doubt).
What [hiding it in one partition](given-up-batch-tears-a-transaction.md) had left. Found by a developer or a reviewer, and shown on processes by a tester.

**How it showed.** A transaction writes a debit to one partition and a credit to another, and commits. Every replica of the credit is lost, and an operator gives it up. A `read_committed` consumer still got the debit.

**Cause.** The transaction was committed, and its other partitions have lost nothing. Its coordinator has forgotten which they were.

**Fix.** The replica reports the serial number in the torn transaction's marker, and the election records it with the producer id for the whole cluster.
When a reader of any partition meets a batch of that producer, the broker reads the headers on to its next markers, and hides what that transaction wrote. `read_uncommitted` consumers still get it, and the plan says so.

The first design had every leader search its whole log at once, and report the ranges to the controller. That reads every header in the cluster just when disks have been lost, shows the part until each search ends,
and needs a way to tell that all have. A search on demand stores nothing, and is the same on followers and after restarts.

**Cost.** Such a reader gets empty answers for a tick or more, once for each replica and restart. The metadata keeps about 30 bytes for each torn transaction, for good.
The offsets that the transaction committed stay, so a job that reads, processes and writes must make up for all of its output, and not only for the lost part.

**What is left.**

| case | why |
|---|---|
| Readers that were past it before the loss | No cure is possible. The transaction was whole when they read it |
| All that it wrote in the partition is lost with the headers | No cure is possible. The same disks would result had another producer written those offsets |
| Its marker is lost, or it is only in doubt and an operator aborts it | No serial number is reported. Where the marker survives, the same search would serve |
| A compacted topic | Once compaction has passed the transaction, its records have replaced earlier values. To hide them would make those keys vanish, which is no state that the topic ever had. Before that it could be hidden, if compaction then took it for aborted on every replica, and no goal was raised between the plan and the election. That is not built |
| A restore from the object store, and a mirror that had copied it | Neither has the list |

**Tests.** `a_torn_transaction_is_hidden_in_its_other_partitions_too`. `a_torn_transaction_is_hidden_in_a_compacted_topic_too` is expected to fail.
