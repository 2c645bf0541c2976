# KafkaJS's next write crossed the closure at an abort, and its retry lost records

Status: fixed, lost data

Found by a tester of the clients.

**How it showed.** The link to one broker was 5 to 20 ms slower than that to the coordinator, or dropped 3% of its packets. Up to 16 of 160 committed records were lost, and others doubled. Every call succeeded.
Kafka loses some in the same script, by the same [retry of KafkaJS](../abandoned-requests.md#measured).

**Cause.** An abort was answered once the leaders had closed the producer's connections. On a slower link, the client had not seen that yet.

**Fix.** A leader acknowledges the marker only once the client has closed its own end, or after 1.5 s.

**Cost.** An abort of KafkaJS or aiokafka takes a round trip more.

**Tests.** `its_abort_is_answered_only_once_it_has_seen_the_closure_on_a_slower_link` and `a_closure_is_reported_once_the_client_has_closed_its_end_too`.
