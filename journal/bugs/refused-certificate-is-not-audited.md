# A refused client certificate left no audit line

Status: fixed, security

Fixed. Broken promise P114. Found by a tester of the audit log.

**How it showed.** A client showed a certificate of another authority. The HTTP port logged nothing, and the Kafka port one ordinary line for five tries, and none at the level `error`.

**Cause.** A failed handshake never reached the code that judges logins.

**Fix.** Both ports log a certificate that the node refuses as a refused login. `hawser_logins_refused_total` still leaves it out.

**Test.** `a_refused_certificate_is_audited_at_both_ports`.
