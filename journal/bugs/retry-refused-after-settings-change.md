# A retry got a final error after its topic's settings had changed

Status: fixed, wrong answer

Fixed. A wrong answer. The review's replication 9.

**How it showed.** After `max.message.bytes` was lowered, or the topic became compacted, the retry of a stored batch was told that it could not be written.

**Cause.** The topic's rules were checked before the check for duplicates.

**Fix.** They are checked after it, and the refusal waits until the leader is confirmed.

**Cost.** Such a refusal takes a round trip to the followers.

**Tests.** `a_retry_gets_its_offset_although_the_topic_no_longer_takes_such_a_batch`, which fails in the old order.

**Review.** Read only.
