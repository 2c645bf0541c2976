# A retry got another append time after its topic's timestamp type had changed

Status: fixed, wrong answer

Found by a tester.

**How it showed.** A retry was told -1 in place of its original's append time, or its own time as one.

**Cause.** The answer went by the topic's present setting.

**Fix.** It goes by the original's body, if that is in memory. Otherwise a stored time that the producer has not sent is taken for the leader's.

[A later fix](old-retry-goes-by-the-present-timestamp-type.md) reads the body from the disk.

**Tests.** `a_retry_is_told_the_append_time_of_its_original` and `a_retry_is_told_no_append_time_if_its_original_got_none`.
