# A broker that restarts while the token issuer is down takes its leaders back, and admits no token

Open, and fixed in part. A stall after two faults, which loses nothing. Found by a tester of logins under faults.

**How it showed.** Its partitions took no writes until the issuer was back, although the other replicas' brokers had the keys. The status was healthy, no alert fired, and KafkaJS's consumer stopped for good.

**Cause.** Keys are kept only in memory, and the controller does not know who has them. KafkaJS takes a closure after its handshake for a refusal.

**Fixed.** KafkaJS is turned away before its handshake, and tries again. A node without keys keeps fetching them, and `HawserTokenKeysUnavailable` fires.

**Left, and not tried.** Leaders still return, under a healthy status. A heartbeat could say that the keys are missing. To wait for them before registering would also shut out users with passwords.

**Tests.** `kafkajs_tries_again_at_a_broker_that_has_no_keys_yet`. `a_broker_that_can_admit_no_client_takes_no_leader_back` is expected to fail.
