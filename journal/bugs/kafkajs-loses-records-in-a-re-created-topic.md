# An idempotent KafkaJS producer lost and doubled records after its topic was re-created

Status: fixed, lost data

Fixed. Found by a tester of the clients, in plain use. `f8a60b92` has it too, and Kafka does not.

**How it showed.** Twelve producers were idle while their topics were deleted and created again with the same leaders. Every later `send` without keys succeeded. Seven producers had doubled records, and four of them had lost some.

**Cause.** A re-created topic refused a producer's first batch once, to learn which is its oldest. Partitions in which the sequence was 0 took theirs. KafkaJS then spreads the `send` anew, and skips the brokers that have answered.

**Fix.** KafkaJS has one idempotent write in flight to each broker, so its first batch is its oldest. A batch from [a client like it](../client-profiles.md) is taken at once, unless that leader has refused an earlier one.
On a connection that is older than the topic it is [probed](../abandoned-requests.md#the-rule) first, as sequence 0 is. None of the twelve then lost or doubled a record, with transactions or without.

**Wrong guess.** At first only batches without keys were taken at once. A tester mixed both kinds in one `send`, and 21 of 24 producers doubled records: the refusal of a batch with keys spreads the others anew too. Now none of the 24 does.

**Cost.** A client that gives no name, uses Produce version 7 and pipelines can have its records reordered, if its oldest batch went to a former leader of the deleted topic. Kafka allows that too.
kafka-python 2.3, which looks like KafkaJS, has one batch in flight. It swaps its first two if the leaders have changed, as it did before the fix, and its order is wrong with Kafka too.
And such a batch that is late passes if its connection stays open, [as a first batch does](late-change-looks-like-a-timely-one.md).

**Tests.** `kafkajs_needs_only_one_try_in_a_re_created_topic`. Its controls are `a_client_like_kafkajs_that_pipelines_is_kept_in_order_in_a_re_created_topic` and `a_batch_that_kafkajs_has_abandoned_does_not_enter_a_re_created_topic`.
