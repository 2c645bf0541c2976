# A broker without its lease called the right password wrong

Status: fixed, wrong answer

Fixed. Broken promises P85 and P1. Found by a tester of logins (access 2).

**How it showed.** A password was changed while one broker was cut off. Java's producers that tried that broker first died of `SaslAuthenticationException`.

**Cause.** Only requests asked for the lease, not logins. Over HTTP a broker with no metadata yet did the same. And its word that it had the lease counted for 10 s more, also across a pause.

**Fix.** Without the lease, a login by a password of the metadata is broken off, or gets 503. The broker's word counts for 0.5 s, and a login waits up to 2.5 s for the next.

KafkaJS was at first [an exception](stale-broker-calls-an-old-password-right.md).

**Cost.** Logins wait during a stall of the broker's thread.

**Tests.** `a_broker_without_its_lease_calls_no_password_wrong_or_right`, `nor_does_one_that_has_no_metadata_yet` and `a_word_from_before_a_suspension_counts_for_nothing`.
