# A denial or a quota that the second site had lifted was still there after the way back

Status: fixed, security

Fixed. Seeds 7 and 8 of the seeded test found it, once that had rights and quotas.

**Cause.** What both sites had at a reversal counted as the first site's own. The source could revoke such a right, but lift no denial, nor anything that it dropped before the mirror's first look.

**Fix.** The step that deletes the old topics gives the mirror the ACLs and quotas that serve only those.

**Cost.** Deleting that mirror before its promotion takes those rights away, like any that it has added.

**Test.** `a_denial_and_a_quota_that_are_lifted_after_a_reversal_go_at_the_first_site_too`.
