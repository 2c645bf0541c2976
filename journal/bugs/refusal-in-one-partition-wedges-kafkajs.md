# A send that was refused in only one partition left KafkaJS unable to write

Status: fixed, other

Found by the tester of [the refusal](concurrent-sends-of-kafkajs-fail-the-probe.md), which caused it.

**How it showed.** After an election, a `send` to two partitions of one broker failed. Every later one got `OUT_OF_ORDER_SEQUENCE_NUMBER`.

**Cause.** One batch was appended, but KafkaJS took back the sequences of both.

**Fix.** If any batch of such a request may be late, none is appended.

**Test.** `a_send_that_fails_in_one_partition_is_appended_in_no_other`.
