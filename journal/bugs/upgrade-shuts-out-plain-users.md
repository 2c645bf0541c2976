# The upgrade from `f8a60b92` calls some PLAIN users' passwords wrong

Status: not fixed

Beyond any cure but an upgrade step. Found by a tester of [the fix that causes it](replaced-password-works-over-http.md).

**How it showed.** A password had last been set with `kafka-configs.sh` for SCRAM-SHA-256, which no listener offered. `f8a60b92` checked PLAIN against that one. An upgraded broker refused it.

**Why no broker can tell.** The same stored state has two histories with opposite meanings, and no credential has a date.

| stored | the password is meant | it is revoked |
|---|---|---|
| only SHA-256, where SHA-512 is offered | only that was ever set | both were set, and the offered one was deleted |
| two different passwords | SHA-256 was set last | SHA-512 was set last |

The length of a salt hints at which tool made it, but a guess must not let a revoked password in.

**The step.** No password need be reset. A listener that also offers SCRAM-SHA-256 checks PLAIN against it, as `f8a60b92` did. That is the operator's word that those credentials are meant.

**Test.** `a_password_in_the_clear_counts_only_as_far_as_its_credential_does` has both kinds of listener.
