# A broker without its lease told some clients that a replaced password was right

Status: fixed, security

Fixed. Broken promises P85 and P1. It was an exception in [an earlier fix](stale-broker-calls-a-right-password-wrong.md), which that fix's author reported.

**How it showed.** A client that gave no name and used SaslAuthenticate 1, as KafkaJS does, logged in with the last known password, and was closed at its first request. With a newer password KafkaJS gave up.

**Cause.** KafkaJS takes any failure after its SaslHandshake for a wrong password, so it was given a verdict.

**Fix.** No client gets one. KafkaJS retries a failed handshake, so a client that has not named its software is closed there. Its name now decides only when it is closed.

**Cost.** The handshake names no user. So `admin` reaches such a broker only with the `hawser` command, or a client that names itself, as Java's and librdkafka do.
If the lease ends in the middle of a login, KafkaJS gives up, as when a broker dies then.

**Test.** `kafkajs_gets_no_verdict_without_the_lease_either_and_tries_again`.
