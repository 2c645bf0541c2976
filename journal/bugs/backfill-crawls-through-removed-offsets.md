# A backfill crawled through offsets that compaction had emptied

Status: fixed, other

Fixed. A stall. The review's replication 9, and a part of R2.

**How it showed.** With `segment.bytes=1`, a compacted partition of 150 bytes and four million offsets had not moved after 90 s.

**Cause.** A window had at most `segment.bytes` offsets, and cost a round trip and a segment even if it was empty.

**Fix.** In a run of empty chunks each window spans at least a sixteenth of the run so far.

**Cost.** The window that reaches records again may hold more of them than a segment should.

**Tests.** `a_long_run_of_removed_offsets_is_not_backfilled_one_offset_at_a_time`. Without the fix its move does not end in the time that a story has.

**Review.** Read only.
