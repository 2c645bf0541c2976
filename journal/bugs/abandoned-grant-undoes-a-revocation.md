# An abandoned grant undid a later revocation

Status: fixed, security

Found by a tester of the core.

**How it showed.** A CreateAcls waited at a broker that was cut off, and its client gave up. A DeleteAcls for that right succeeded elsewhere. When the link healed, the user could write.

**Cause.** The deletion's filter matched nothing, so the controller noted no subject for it.

**Fix.** Any deletion of ACLs [overtakes](../abandoned-requests.md#the-rule) any grant.

**Test.** `a_grant_is_overtaken_by_a_revocation_that_matched_nothing`.
