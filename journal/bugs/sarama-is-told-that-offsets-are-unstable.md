# sarama was told for good that its offsets were unstable

Status: fixed, wrong answer

Found by a tester of the clients.

**How it showed.** With `ReadCommitted`, sarama could not read its offsets after the coordinator had moved.

**Cause.** [The earlier fix](offset-fetch-hides-a-moved-coordinator.md) still gave librdkafka's error to any client that asks for stable offsets, since librdkafka may have another name.

**Fix.** Such a client gets each partition twice: with `UNSTABLE_OFFSET_COMMIT`, and then with the group's error. librdkafka asks again if any row has the former, and sarama goes by the last.

**Test.** `a_broker_that_is_not_the_coordinator_tells_librdkafka_to_ask_for_the_offsets_again`.
