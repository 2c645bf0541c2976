# Changing a stolen password left the thief connected

Status: fixed, security

Fixed. Security. The review's K29.

**How it showed.** A connection that had logged in with the old password went on reading new records.

**Cause.** A connection was tied to its account and not to its password, as in Kafka.

**Fix.** It is tied to the credential that it proved, [as a half-done login is](deleted-user-finishes-a-login.md), and is closed at its next request once that is gone.

**Cost.** A client that still has the old password is cut off at the change, and no longer at its next reconnection. To rotate without a pause, move the clients to a second
user, or to the user's password for the other SCRAM mechanism.

**Tests.** `a_changed_password_ends_the_connections_that_used_the_old_one`, which fails on ab53891. `a_login_ends_with_its_password_and_with_its_account`
replaces a test that demanded the old behaviour.

**Review.** Read only. The changed unit test asks for more than its predecessor did.
