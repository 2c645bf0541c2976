# Behind a proxy that hid a closure, some clients' late requests passed the probe

Status: fixed, wrong answer

A cost of [the probe](../abandoned-requests.md), pointed out by the reader of the changed tests. `f8a60b92` kept these out.

**How it showed.** A proxy held a request back, and kept the broker's connection open. KafkaJS's write could then join its next transaction, or its EndTxn end that at a new coordinator.
A commit of sarama, librdkafka or kafka-python could set an offset back.

**Cause.** These clients were only probed, because of their names, and the proxy's machine answered.

**Fix.** Every client is judged by [one rule](../abandoned-requests.md#the-rule). To keep refusals rare, less is in doubt: a leader that returns still trusts the connections of producers that were idle,
a group coordinator looks whether the offset has changed, and a transaction's record says whether its producer can have repeated an EndTxn.

**Cost.** KafkaJS sometimes [has a `send` fail](../abandoned-requests.md#where-two-histories-look-the-same). Its commit fails if its coordinator moves in the middle of a transaction for the second time, to a broker that it was connected to, and has sent nothing of that transaction.

**Tests.** `a_late_end_of_an_old_version_is_kept_out_by_a_broker_that_has_since_become_the_coordinator`, `a_new_leader_takes_no_late_write_although_a_proxy_hides_the_closure`,
`saramas_late_commit_is_kept_out_although_a_proxy_hides_the_closure` and `a_second_late_commit_behind_a_proxy_does_not_pass_for_the_repeat_of_the_first`.
