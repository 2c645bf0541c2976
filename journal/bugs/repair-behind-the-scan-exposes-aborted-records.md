# An unclean election exposed an aborted record that had been repaired while the producer state was rebuilt

Status: fixed, wrong answer

Fixed. A wrong answer (P21, P40). Found by a reader who had seen no reports.

**How it showed.** The best replica that was left had lost its producer state and the header of an aborted batch. It scanned its log to rebuild that state, and fetched the
batch from a stale replica. The unclean election named no gap, and `read_committed` consumers were shown the aborted record.

**Cause.** The scan went through the log once. A batch that was backfilled or read again behind it was in the log, and not in the rebuilt state.

**Fix.** After any repair the scan runs to its end and then starts again (`replication/log/scanning.rs`). A repair can cross with the election, so the elected replica
leads only once its scan is over and no chunk is under way (`broker/replica_manager/assigning.rs`).

**Cost.** One more scan of the log for each scan during which something was repaired. The unclean election waits for that.

**Tests.** `a_batch_that_is_repaired_behind_the_scan_counts_in_the_rebuilt_producer_state` failed before the fix.
`so_does_one_whose_repair_crosses_with_the_unclean_election` fails without the wait for a chunk.

**Review.** In 42 stories the elected replica lost its power within 300 ms of the election. Each ended with the partition in sync and no aborted record shown.
A sector that was read again just after leadership had begun [still exposed one](batch-read-again-after-its-election-is-exposed.md), which is fixed.
A second reader checked the crossing story after it gained a commit marker. Its earlier cases are checked as before, and without the wait for a chunk it fails on a committed record that is not shown.
