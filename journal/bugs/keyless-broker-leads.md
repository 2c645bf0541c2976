# A broker that restarted while the token issuer was down took its leaders back, and admitted no token

Status: fixed, other

Fixed. A stall after two faults, which lost nothing. Found by a tester of logins under faults.

**How it showed.** Its partitions took no writes until the issuer was back, although the other replicas' brokers had the keys. The status was healthy, no alert fired, and KafkaJS's consumer stopped for good.

**Cause.** Keys are kept only in memory, and the controller did not know who had them. KafkaJS takes a closure after its handshake for a refusal.

**Fix.** A heartbeat says that the keys are missing. Among in-sync replicas, the election then prefers one whose broker has them: at a return, a failover, a creation and a move's end. The status is degraded, and names the broker.
KafkaJS is turned away before its handshake, and tries again. A node without keys keeps fetching them, and `HawserTokenKeysUnavailable` fires.

**Rejected.** To wait for the keys before registering would also shut out users with passwords. To count the broker as degraded would take it out of every ISR, and stop those users' writes if all brokers lack the keys.

**Cost.** If the brokers of a starting cluster get the keys at different times, leaders gather on the first, and return after `controller.leader_rebalance_delay`. No work is added to a write or a read.

**Limit.** A broker that has old keys, and cannot fetch one that the issuer has added since, is not noticed.

**Tests.** `a_broker_that_can_admit_no_client_takes_no_leader_back`, the stories in `controller/tests/stories/keyless.rs`, and `kafkajs_tries_again_at_a_broker_that_has_no_keys_yet`.
