# A compacted topic's list of aborted transactions only grew

Status: fixed, other

Fixed, from feature level 3 on. Memory that no budget counted. The review's R22.

**How it showed.** In a story, 300 transactions are aborted, and compaction removes their records and markers. The saved producer state still had 13 kB. Each took about 100 bytes of memory on every replica.

**Cause.** An entry was dropped only when the log's start passed it, and that of a compacted topic never does.

**Fix.** After a pass of compaction, a replica forgets the aborted transactions before the offset up to which it has purged. That alone is not safe: a replica from an older disk image still has their records,
takes the leader's list when it jumps, and would show them as committed. So the producer state says from which offset its list is complete.
A replica that is not compacted that far makes a gap of all that it has before that offset, and backfills only from replicas that are. The records stay on its disk until one of those can replace them all.

A `read_committed` fetch drops what it has read if the list was shortened meanwhile. And compaction now removes an aborted batch even if it cannot be decoded.

**Cost.** A field in the producer state at level 3, and a full save of that state after each purge that forgets a transaction. If an unclean election chooses such an old replica before it has backfilled,
its records from before that offset are given up with its other gaps.

**Tests.** `an_aborted_transaction_is_forgotten_once_compaction_has_removed_it` was an expected failure. New: `a_disk_from_before_a_forgotten_abort_does_not_bring_its_record_back`, and four stories in
`crates/replication/tests/stories/aborted.rs`.

**Review.** Two ways to an aborted record were left, and [are fixed](unlisted-abort-is-served.md). The two guards that had no test now have one each, which fails without it:
`a_fetch_that_has_read_an_aborted_record_does_not_pass_it_for_committed_after_a_purge` and `an_aborted_batch_is_removed_although_it_cannot_be_decoded`.
Only read, and found sound: a purge during a transfer or a coordinator's load, a crash between the purge and the save, and data from `ab53891`, whose list is complete.
