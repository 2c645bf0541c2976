# KafkaJS's aborted write passed the probe, and joined the next transaction

Status: fixed, wrong answer

Found by the tester of [the fix that brought the probe](closures-make-kafkajs-lose-records.md), which caused it.

**How it showed.** KafkaJS was cut off from a leader until a send had timed out. It aborted, and began anew. When the link healed, the aborted record was committed with the next transaction, in 3 of 5 runs.

**Cause.** KafkaJS keeps the connection, so the probe passed. The later writes should have given it away. But TCP sends them only once the first is acknowledged, which the probe's byte does, and the probe ended before they were read.
Our first guess was that a Metadata request hid them. Curing only that left 5 of 6 runs broken.

**Fix.** The probe of a write, of a transaction's offsets or of an EndTxn fails if any request has begun to arrive behind it, or does so within 20 ms.
The probe's byte is then completed to an empty frame before the connection is closed. KafkaJS keeps a partial frame for its next connection, and crashed in 3 of 7 runs without that.

That [harmed concurrent sends](concurrent-sends-of-kafkajs-fail-the-probe.md), so such a write is now refused without a probe.

**Test.** `a_write_that_has_timed_out_on_an_open_connection_is_known_by_the_one_behind_it`.
