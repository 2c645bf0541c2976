# A retry was not told its append time

Status: fixed, wrong answer

Fixed. A wrong answer. The review's replication 9.

**How it showed.** On a `LogAppendTime` topic a retry was answered with the time -1.

**Cause.** The producer state has only offsets.

**Fix.** The time is taken from the original's header, in memory or on disk.

**Cost.** A disk read for a retry whose original has left memory. Once that is deleted, the time is -1.

**Tests.** `a_retry_is_told_the_append_time_of_its_original`, which fails if the header is not looked up.

**Review.** Read only.
