# A retry got another append time after its topic's timestamp type had changed

Found by a tester.

**How it showed.** A retry was told -1 in place of its original's append time, or its own time as one.

**Cause.** The answer went by the topic's present setting.

**Fix.** It goes by the original's body, if that is in memory. Otherwise a stored time that the producer has not sent is taken for the leader's.

**What is left.** Neither a header nor the producer state has the type. So once the original has left memory, a change to `LogAppendTime` still reports its greatest timestamp as an append time, and a replica that took it after a change to `CreateTime` reports none.

**Tests.** `a_retry_is_told_the_append_time_of_its_original` and `a_retry_is_told_no_append_time_if_its_original_got_none`.
