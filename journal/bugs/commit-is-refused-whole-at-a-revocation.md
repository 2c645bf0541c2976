# A commit of every offset read was refused whole during a revocation

Status: fixed, other

Found by a tester of the clients.

**How it showed.** An application commits one map of all that it has read, in its revoke callback. At its second revocation nothing was stored, so the next owner read those records again.

**Cause.** [The earlier fix](former-owner-commits-after-handover.md) refuses a revoking member's commit if it names a partition that has been handed over.

**Fix.** If the commit has a partition that the member holds, any other that is already committed at least as far is answered with success and left as it is. That is as if it had been stored just before the new owner's.

A tester of users' reports then met the rest: a commit that also moved such an offset forward, or named a topic that no member reads, was still refused whole, and 40 of 60 records were read again. Both are now stored, as in Kafka. A transaction may name only the second kind.

**Test.** `a_member_that_still_has_more_to_revoke_cannot_commit_for_what_it_has_handed_over`.
