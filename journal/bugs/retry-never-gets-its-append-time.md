# On a slow disk, a retry in a topic with `LogAppendTime` was never answered

Status: fixed, other

Found by fresh seeds of torture, on a busy machine.

**How it showed.** Every disk took 100 ms for each operation, and a partition with `message.timestamp.type=LogAppendTime` took no write for 30 s, in seeds 7310000, 7310002, 7310003 and 7310012. Its only producer was repeating a batch.

**Cause.** The answer to a retry has the original's append time, which is read from its header. A read that outlasts its request is kept for the next retry. But that retry used it only if the original's offset was unknown, and otherwise read the header again.

**Fix.** A retry also uses a kept search for that very offset.

**Cost.** None.

**Test.** `a_retry_that_needs_its_append_time_is_answered_although_each_read_outlasts_its_request`.
