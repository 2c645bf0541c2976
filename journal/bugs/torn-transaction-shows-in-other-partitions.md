# A transaction of which a batch was given up can still be shown in part

Status: fixed, wrong answer

Fixed at feature levels 5 and 6 wherever any batch of it survives in the partition with the loss. The rest has no cure, and is a [limit of the guarantees](../../docs/internals/edge-cases.md#transactions-in-doubt).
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

**If its marker is lost.** A batch carries no serial number, so the same disks result whichever of the producer's transactions between two surviving markers wrote here. An abort used to leave the other partitions as they were.
It now names those *suspects* in the metadata: all after the partition's last surviving marker, up to its next one, or else up to the last commit that the coordinator knows to have added this partition.

- If that leaves one, and it is known to have committed, it is hidden everywhere. That is so for a producer whose every transaction writes there, and which wrote no more.
- Otherwise each leader searches its log, and the committed suspects are put in doubt. An abort of one hides it everywhere, and the operator commits the rest. A reader never waits for that search to be safe: it meets no suspect's batch without a verdict.
- An open transaction is aborted by WriteTxnMarkers, also from Kafka's tool. Its leader appends the marker only once the controller has stored the suspects, so a crash between the two leaves it in doubt.
- If the outcome is unknown, only `hawser transaction abort PRODUCER_ID` does all this. At first every abort did. But after a coordinator's loss nearly every open transaction has suspects, since a producer's last commit looks like a half-delivered one.
  The runbook's closing `abort --in-doubt` would then have left a degraded cluster and waiting readers, where it is the operator's word that the rest has not committed.

| rejected by argument | why |
|---|---|
| Hide all suspects | `abort --in-doubt` would then drop whole, acknowledged transactions that nobody had seen listed |
| Put them in doubt at the loss, and not at the abort | Readers of partitions that have lost nothing would wait even where the operator then commits, which is the usual decision |
| Narrow them by append times | Stamps err by up to 3 s, and a busy producer's suspects are already bounded by its markers |
| A serial number in each batch | Exact, but it changes the layout of every transactional write |

It costs a second decision, and a read of the headers of each partition in which the producer has a later marker. A producer that seldom writes to the harmed partition has many suspects, so all but the first and last 32 of a partition share one line.
A mirror's copy hides only those that the operator aborts one by one, and shows a suspect until then.

**What is left.**

| case | why |
|---|---|
| Readers that were past it before the loss | No cure is possible. The transaction was whole when they read it |
| All that it wrote in the partition is lost with the headers | No cure is possible. The same disks would result had another producer written those offsets |
| Its outcome is unknown, and it is aborted by `--in-doubt` or Kafka's tool | The operator has said that it did not commit. If it did, its other partitions show it |
| A mirror shows a part until it has heard of the loss, which takes up to 5 s and waits while it is paused | No cure is possible. It copies each partition by itself, so it may have shown the debit before the credit was copied, and before the loss |

**Tests.** `a_torn_transaction_is_hidden_in_its_other_partitions_too`. `a_torn_transaction_is_hidden_in_a_compacted_topic_too`, `compaction_removes_a_hidden_transaction_on_every_replica_and_keeps_the_earlier_value`, and `a_torn_transaction_that_may_have_replaced_earlier_values_is_left_to_the_operator`.
`a_key_does_not_vanish_behind_a_hidden_record_if_the_topic_is_compacted_later` now demands the earlier value, where it took the torn one. `a_torn_transaction_is_in_doubt_in_another_partition_that_is_compacted`, `a_transaction_in_doubt_that_the_operator_aborts_is_hidden_in_its_other_partitions_too`.
For a lost marker: `an_abort_hides_a_transaction_in_its_other_partitions_though_its_marker_is_lost`, `if_it_can_be_one_of_several_those_are_in_doubt`, `it_stays_in_doubt_until_the_controller_has_stored_that`,
`the_abort_of_a_transaction_whose_marker_is_lost_puts_all_that_it_can_be_in_doubt` and `the_list_stays_short_however_many_it_can_be` fail without the fix. `its_commit_puts_no_other_in_doubt` is their control, and `aborting_one_of_unknown_outcome_by_its_id_puts_in_doubt_the_commits_that_it_can_be` runs the command.
