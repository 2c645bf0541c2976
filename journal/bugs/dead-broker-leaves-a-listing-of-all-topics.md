# A broker's death can still hang a librdkafka client that asks for all topics

Status: not fixed

A client's fault that Kafka shares. A stall. What is left of the review's K17.

**How it showed.** In a story, a consumer asks for the metadata of all topics, as a classic one with a pattern does, and a broker that has just died is not listed. That is what [sets off librdkafka's own faults](dead-broker-leaves-metadata-at-once.md). The hang itself was not run for this case.

**Cause.** An admin client sends the same request, and waits for every broker that is listed.

**Fix.** None yet. A connection that has fetched or committed is no admin client's, but librdkafka may send its Metadata requests on any other. The cure is in librdkafka (its issues 5476 and 5511), and Kafka lists no dead broker either.

**Tests.** `librdkafkas_consumer_with_a_pattern_is_told_of_a_dead_broker_too` is expected to fail.
