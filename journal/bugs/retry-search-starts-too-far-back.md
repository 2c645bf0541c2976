# On a slow disk, the search for a retry's original took too long, or never ended

Status: fixed, other

Found by torture, in seed 7310011.

**How it showed.** Every disk took 100 ms for each operation, and a partition took no write for 30 s. Its only producer, which repeats any of its last eight batches, had fallen silent.

**Cause.** A batch older than its producer's last five is looked for in the log. The first window had 1,024 offsets, and is read from its start. Here that was the whole log, in 116 small segments, and
a slow disk reads about one in a turn. The original was among the last. Also, a retry that came while an earlier request still had the search began anew, and its search later took the place of the one that had come
further. That could go on for ever. Stories show both faults. The run's logs do not show how much each contributed.

**Fix.** The first window has what is in memory, and at least 16 offsets. Of two searches for one batch, the one that is ahead is kept.

**Cost.** Up to six more reads for an original that lies far back.

**Tests.** `a_retry_of_a_recent_batch_does_not_wait_for_hundreds_of_older_segments_to_be_read`, `a_search_that_began_later_does_not_take_the_place_of_one_that_has_come_further`.

**Review.** On real processes with 1 MiB of tail, 32 producers pipelined 1,147 retries of any age among new batches, under both kinds of timestamp, while leaders were killed and paused. Each got its original's offset,
and nothing was doubled. No disk was slow, so the stall itself was not repeated.
