# `min_bytes` was ignored for records that had left memory

Status: fixed, other

**How it showed.** 170 bytes that were 35 s old came at once, where Kafka waited its 2 s.

**Cause.** Only the disk knows the size of such a range, so any counted as enough.

**Fix.** Its size is estimated as its share of the replica's bytes, by offsets. With very uneven records a fetch may so be answered early, or wait its `max_wait_ms` needlessly.
Records in the object store still count as enough. Reading first and then waiting would be exact, but would hold the response's memory while it waits.

**Test.** `a_fetch_waits_for_its_min_bytes_although_the_records_have_left_memory`.
