# After a move or a repair, records outlived their retention by up to as long again

Status: fixed, other

Fixed. Late expiry; nothing was lost. Found by a tester of the core.

**How it showed.** A topic had `retention.ms` of 40 s, `segment.ms` of 1 s, and four small records a second. After its partition had moved to a new leader, the oldest readable record reached 76 s. Without the move it reached 42 s.

**Cause.** A fill held only a chunk's first batch against the segment's limits, and stored the whole chunk, of any ages, in one segment. That expired only with its youngest batch, and waited for it to be compacted too.

**Fix.** A fill begins a new segment wherever the limits call for one, as appends and compaction do. Their floors hold here too, and grow with the segments on the disk.
A topic whose limits were lowered after it was written could still ask for 100,000 files in one chunk. So the floors are doubled until a gap within a chunk makes at most 128.

**Cost.** A backfill writes and fsyncs about as many files as its source has, where it wrote one for up to 64. That slows the repair of a topic with tiny segments. Segments that were backfilled earlier stay as they are.

**Tests.** `backfilled_records_do_not_wait_for_the_youngest_of_their_chunk_to_expire` and `a_backfilled_chunk_does_not_get_a_file_for_each_batch_however_small_the_topics_segments` fail without the fix.

**Review.** On real processes the oldest record now reaches 42 s after the move. A move of 40 partitions with 50 segments each, whose target was killed four times, gave as many files as the source had, and the same records.
