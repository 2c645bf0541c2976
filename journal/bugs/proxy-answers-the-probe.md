# Behind a proxy that hides a closure, some clients' late requests pass the probe

A cost of [the probe](../abandoned-requests.md), pointed out by the reader of the changed tests. `f8a60b92` kept these out, by closures that lost records and commits with no fault at all.

**How it shows.** A proxy holds a request back, and keeps the broker's connection open after the client has closed its own. KafkaJS's write can then join its next transaction, or its EndTxn end that at a new coordinator, if nothing follows on that connection.
A commit of sarama, librdkafka or kafka-python can set an offset back.

**Cause.** These clients are only probed, and the proxy's machine answers.

**Tests.** `a_late_end_is_kept_out_by_a_new_coordinator_although_a_proxy_hides_the_closure`, `a_new_leader_takes_no_late_write_although_a_proxy_hides_the_closure`
and `saramas_late_commit_is_kept_out_although_a_proxy_hides_the_closure` are expected to fail.
