# A restore shows a transaction in one partition, and lacks it in another

Status: fixed, wrong answer

**Found by.** The manual stated it as a limit, and a review counted it against P21.

**How it shows.** Partitions upload at their own pace. If the cluster dies, one may have a transaction with its commit, and another a part of it, or nothing.

**Cause.** Nothing in the store says which partitions a transaction wrote to.

**Why today's objects allow no cure.** Take two clusters that die after partition 0 has uploaded a commit. In one, the transaction also wrote to partition 1, which has uploaded none of it. In the other, it did not.
Their stores are equal. P21 forbids showing the transaction from the first, and P109 demands it from the second.

**Fix.** That shows only that a restore cannot know. It now [leaves such transactions in doubt](../restores-in-doubt.md).

**Tried before.** [Dropping every marker that is later than the slowest partition's last upload](../results/restore-up-to-the-slowest-partition.patch). A producer wrote transactions to two partitions for 5 s, all nodes were killed, and the topic was restored.

| | today | with the patch |
|---|---|---|
| two busy partitions | 4 to 18 transactions torn, in each of 6 runs | none torn in 5 runs |
| and a third that is idle | 427 whole, 23 torn | **none restored**, of 478 committed |

An idle partition looks like one that lags, so the patch loses uploaded transactions without bound. It was not kept.

| design | verdict, by reasoning |
|---|---|
| Hide everywhere the transactions that some partition has uploaded in part | It would pass the test below and leave the bug. Uploads end at the last stable offset, so a partition mostly has all of a transaction or none |
| The patch, with idle partitions uploading too | Each would cost an object an hour, and up to an hour of whole transactions would go |
| Markers list their partitions, and the restore hides each commit that one of those lacks | The only exact one. It changes the batch header in every log, costs every commit, and needs a pass over the tail before the plan. It still covers one topic |

**A related lead.** A stale leader that has all uploaded records, but not the marker of an aborted transaction that begins in the store, listed it with an unknown outcome if its coordinator was stale too. If it was committed, its uploaded part stayed hidden.
Only ended transactions are uploaded, and the metadata lists the committed ones among them. So it is now listed as aborted, and a commit is refused.

**Tests.** `a_restore_shows_a_transaction_in_all_its_partitions_or_in_none`, `a_restore_has_in_doubt_only_what_is_newer_than_the_uploads_of_some_topic`, `crates/tiering/tests/objects/doubts.rs`, `a_stale_leader_knows_that_an_uploaded_transaction_was_aborted`.
