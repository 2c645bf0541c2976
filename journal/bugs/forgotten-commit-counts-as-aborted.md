# A committed transaction was hidden in a partition that lost its marker, if the coordinator had forgotten that partition

Status: fixed, wrong answer

Fixed. A wrong answer. Found by a developer or a reviewer; which of them was not recorded.

**How it showed.** In a story, a partition lost a commit marker in a skip. Before it had asked for that, its producer aborted in 70 other partitions. The committed record then counted as aborted.
In another, the producer did not come back to the forgotten partition within `broker.coordinator.max_transaction_timeout`, and the same happened.

**Cause.** A coordinator remembers the last marker of [a bounded number of partitions](lost-marker-of-a-forgotten-partition.md) for each id. For the others it knew only the latest abort among them all.
And a leader that asked about a transaction which was open at its skip was told of remembered partitions only.

**Fix.** The coordinator keeps the last abort of each partition that has had one. That is all that a stand-in needs, since every later marker there was a commit.
The leader's question names its partitions, and the answer has their stand-ins.
That left two narrower cases, which have been fixed since: [a skip in the coordinator's own log](commit-counts-as-aborted-after-two-skips.md), and [a new producer id](former-ids-commit-counts-as-aborted.md).

**Cost.** Each record in `__transaction_state` lists every partition in which its producer id has aborted, until the topic is deleted. Each counts 48 bytes toward the coordinator's memory.
So a producer that has aborted in thousands of partitions makes all its later transactions dearer, which was not measured. One that never aborts pays nothing. The record and the question changed within feature level 3.

**Tests.** `a_skipped_marker_keeps_its_outcome_though_its_producer_has_used_many_partitions_since` and `a_skipped_marker_is_sent_again_though_its_producer_has_left_for_many_other_partitions` fail without the fix.
`a_stand_in_ends_no_transaction_that_was_open_at_a_skip` is their control.

**Review.** Run for both protocols and each pair of outcomes, with aborts in half of 70 other partitions, a crash of the coordinator, and the partition forgotten once or twice. Every outcome was kept.
That a late answer's stand-in ends no live transaction was only read. A record with thousands of aborted partitions was not tried. The changed stories are as strict as before, and `begin_with` is stricter.
