# A change of coordinator fails the transactions of franz-go, if it is held to Kafka 2.0

Status: fixed, other

Fixed. A refusal of a correct client. What [the fix for franz-go](franz-go-taken-for-kafkajs.md) has left, as its reviewer had read.

**How it shows.** Six transactional sessions of franz-go 1.22.3 ran with `MaxVersions(kversion.V2_0_0())`, and aborted every third transaction. In a rolling restart, three of them failed to commit their offsets,
4, 11 and 40 times, with `UNKNOWN_TOPIC_OR_PARTITION`. Without that option franz-go gives its name, and does not get this error.

**Cause.** A broker asks for a repeat of offsets that may be late. A client that gives no name and sends version 0 or 1 of TxnOffsetCommit is asked with that error, the only one after which KafkaJS repeats. franz-go gives up after it.

**Fix.** No client is asked for a repeat. Offsets that may be late have their connection closed, and are taken on a new one. See [the design](../late-requests.md).

**Test.** `kafkajs_needs_only_one_try_to_send_its_offsets_at_a_coordinator_that_has_returned` was an expected failure.
