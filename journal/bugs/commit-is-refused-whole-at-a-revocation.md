# A commit of every offset read was refused whole during a revocation

Status: fixed, other

Found by a tester of the clients.

**How it showed.** An application commits one map of all that it has read, in its revoke callback. At its second revocation nothing was stored, so the next owner read those records again.

**Cause.** [The earlier fix](former-owner-commits-after-handover.md) refuses a revoking member's commit if it names a partition that has been handed over.

**Fix.** If the commit has a partition that the member holds, any other that is already committed at least as far is answered with success and left as it is. That is as if it had been stored just before the new owner's.
A commit that would move another member's offset forward is still refused whole.

**Test.** `a_member_that_still_has_more_to_revoke_cannot_commit_for_what_it_has_handed_over`.
