# A retry whose original had left memory got another append time after a change of the timestamp type

Status: fixed, wrong answer

What [an earlier fix](retry-goes-by-the-present-timestamp-type.md) had left.

**Cause.** Neither a header nor the producer state has the type, so the answer was a guess.

**Fix.** A topic remembers that its type has changed. There, the original's body is read from the disk once it is committed. Reading it in every topic would cost a failover one read for each producer.

**Limits.** The guess remains for a change below feature level 5, and if the leader's disk no longer has the original, or cannot read it.

**Test.** `a_retry_is_told_no_append_time_although_its_original_has_left_memory`.
