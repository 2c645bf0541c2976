# `/metrics` took a password in the clear from any address

Status: fixed, security

Fixed. Security (P46). Found by a review of the documents' caveats.

**Cause.** Prometheus speaks no SCRAM, so `/metrics` was exempt from the rule for Basic authentication.

**Fix.** The exemption is gone. From another machine, Prometheus needs TLS, or a cluster that offers `PLAIN` anyway.

**Test.** `without_tls_no_password_is_asked_for_or_taken_from_another_machine`, which had expected the exemption.
