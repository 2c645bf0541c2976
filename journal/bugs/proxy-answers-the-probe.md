# Behind a proxy that hides a closure, some clients' late requests pass the probe

A cost of [the probe](../abandoned-requests.md), pointed out by the reader of the changed tests. `f8a60b92` kept these out, by closures that lost records and commits with no fault at all.

**How it shows.** A proxy holds a request back, and keeps the broker's connection open after the client has closed its own. KafkaJS's write can then join its next transaction, or its EndTxn end that at a new coordinator, if nothing follows on that connection.
A commit of sarama, librdkafka or kafka-python can set an offset back.

**Cause.** These clients are only probed, and the proxy's machine answers.

**Test.** None yet. `a_late_end_of_an_old_version_is_kept_out_by_a_broker_that_has_since_become_the_coordinator` should show it with `request_on` in place of `abandon`.
