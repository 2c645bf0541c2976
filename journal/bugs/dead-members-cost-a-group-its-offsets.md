# The way back lost a group's offsets to a dead member

Status: fixed, lost data

Fixed. A tester reversed a failover while the first site still listed a member, or had an offset pending. The group ended with no offset.

**Cause.** Either passed for a group that had moved here, even if the pending offset was of the deleted topic.

**Fix.** Only a commit in the present topic keeps the mirror from writing an offset.

**Test.** `a_dead_member_does_not_cost_its_group_the_offsets`.
