# KafkaJS's aborted write passed the probe, and joined the next transaction

Found by the tester of [the fix that brought the probe](closures-make-kafkajs-lose-records.md), which caused it.

**How it showed.** KafkaJS was cut off from a leader until a send had timed out. It aborted, and began anew. When the link healed, the aborted record was committed with the next transaction, in 3 of 5 runs.

**Cause.** KafkaJS keeps the connection, so the probe passed. The later writes that should have given it away lay unread behind a Metadata request.

**Fix.** The probe of a write, of a transaction's offsets or of an EndTxn fails if any request has begun to arrive behind it.

**Cost.** Without `maxInFlightRequests: 1`, which its transactions call for, KafkaJS can have a timely write's connection closed.

**Test.** `a_write_that_has_timed_out_on_an_open_connection_is_known_by_the_one_behind_it`.
