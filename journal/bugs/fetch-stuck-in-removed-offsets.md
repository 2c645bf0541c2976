# After a move of a compacted partition, consumers read nothing from it

Status: fixed, other

Fixed. A stall. The review's replication 2.

**How it showed.** Every fetch at offset 0 of the new leader was answered with no error and no batch, for up to a day. The status said Healthy.

**Cause.** Backfill makes a segment of each window, empty ones too. A read ends after 64 segments, and the answer did not say how far it had come, so the consumer asked for the same offset again.

**Fix.** A read that finds no batch is always answered with an empty batch at the end of what it covered. That was done only for offsets that an unclean election had given up.
[Such a read now goes on to the next record.](removed-offsets-stop-kafkajs.md)

**Cost.** None.

**Tests.** `a_fetch_in_a_long_run_of_removed_offsets_moves_the_consumer_on`, which fails with "an answer with no batch" when only this fix is left out.
The simulator accepts such an empty batch only at an offset whose batch compaction may have removed whole.

**Review.** Read only. The simulator's allowance looks at one offset, but its consumers still check every offset that the empty batch passes over.
