# A former owner's transaction was committed beside the next owner's

Status: fixed, wrong answer

Found by a tester of the core. The fix that stores a revoking member's own offsets caused it.

**How it showed.** With no fault, a member sent its transaction's offsets for partitions that it had handed over, and committed. Readers got both owners' results.

**Cause.** Offsets that the next owner had overtaken were dropped from a transaction's commit too, so nothing refused it.

**Fix.** They are dropped only from a plain commit.

**Test.** `a_member_that_still_has_more_to_revoke_cannot_commit_for_what_it_has_handed_over`.
