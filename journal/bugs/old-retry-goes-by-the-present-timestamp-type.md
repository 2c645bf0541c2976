# A retry whose original has left memory can get another append time after a change of the timestamp type

Open. What [an earlier fix](retry-goes-by-the-present-timestamp-type.md) has left.

**Cause.** Neither a header nor the producer state has the type. So once the original has left memory, a change to `LogAppendTime` still reports its greatest timestamp as an append time, and a replica that took it after a change to `CreateTime` reports none.

**Test.** `a_retry_is_told_no_append_time_although_its_original_has_left_memory`. A cure needs the type in the batch's header, or a read of the body.
