# A dead broker stayed listed under an address that a live one had taken over

Status: fixed, wrong answer

Fixed. A wrong answer. Found by a reviewer of [the fix for a false address](dead-broker-under-a-live-address.md), by reading. It was never released.

**How it showed.** If a broker with a new id took a dead one's host and port, librdkafka was told of both for up to 15 minutes. Two ids with one address are what had hung
kcat. This case was not tried with kcat.

**Cause.** A dead broker was listed under its own address, whoever had that now.

**Fix.** It is left out once a live broker has its address.

**Cost.** Later versions of librdkafka then see that broker leave, as they would with Kafka.

**Tests.** `a_dead_broker_is_not_listed_once_a_live_one_has_its_address` failed before the fix.

**Review.** Only read. Addresses are compared as text, as the client compares them. If the successor dies too, both are listed under the one address again, but then neither leads anything.
