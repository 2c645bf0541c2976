# A right that was revoked during a failover came back with the first site

Status: fixed, security

Fixed. A tester removed a user's Read at the second site. After the way back the user read again.

**Cause.** A mirror removed only what it had seen at its source.

**Fix.** `reverse` lists the rights and quotas that the second site lacks, and removes them with the topics.

**Left.** One that a topic outside the reversal may need stays, and is listed as such.

**Test.** `what_was_revoked_during_a_failover_does_not_come_back_with_the_first_site`.
