# Setting the same password again called it wrong in logins that were under way

Status: fixed, wrong answer

Fixed. Broken promise P1. Found by a tester.

**How it showed.** `hawser user set` was repeated with an unchanged password, and Java's clients threw `SaslAuthenticationException`.

**Cause.** The password gets a new salt, so a SCRAM proof for the earlier challenge counts as revoked. That was answered like a wrong password, at which clients give up.

**Fix.** The node cannot tell whether the password is the same, so it gives no verdict: it closes the connection, or says 503 over HTTP. The next login is judged by the new salt.

**Test.** `a_login_whose_password_is_set_again_meanwhile_is_broken_off_and_not_refused`.
