# An expired certificate still got new connections, by resuming its TLS session

Status: fixed, security

Fixed. Security. Found by [the fourth attack](../past-verification.md#the-fourth-attack-with-tls).

**How it showed.** On real processes, a super user's certificate expired. A new handshake with it was refused, but one that resumed an earlier session was served, on Kafka's port and over HTTPS, with TLS 1.2 and 1.3.
So was a node's on the peer port. With TLS 1.3 each resumed session gave tickets for the next.

**Cause.** The TLS library keeps the last 256 sessions by default, and restores a session's certificate without checking it again.

**Fix.** No session is resumed, on any port, or by a node that calls another.

**Cost.** A client that reconnects always makes a full handshake. That was not measured. As in Kafka, a connection that is open outlives its certificate.

**Tests.** `a_caller_that_comes_again_has_its_certificate_checked_again`, seen to fail without the fix. The attack was run again, and each attempt was refused.

**Review.** Read, and the tests with TLS on real processes were run. Nothing was found. 150 full handshakes at once, with RSA keys of 4,096 bits, took a node 1 to 3 s on a busy machine.
