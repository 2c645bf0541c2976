# A late OffsetCommit sets an offset back if its client is no member, or its coordinator has returned

Open. A wrong answer, as in Kafka. Named by the author of the fix for [a member's late commit](late-offset-commit-sets-offset-back.md).

**How it showed.** In two stories, a commit of 73 arrives on an abandoned connection after one of 101 was acknowledged, and the group's offset is then 73. In one the client is no member.
In the other it committed 101 at another broker, and the coordinator then moved back.

**Cause.** A broker remembers only the connections of the members that have committed there.

**Fix.** None yet. It could remember a connection for each partition that a non-member commits, and a coordinator that returns could close the connections of its earlier term at their first commit.
Both close connections of correct clients, and have yet to be tried with the stock ones.

**Cost.** None.

**Tests.** `a_late_commit_of_a_client_that_is_no_member_does_not_set_its_offset_back` and `a_members_late_commit_does_not_set_its_offset_back_at_a_coordinator_that_has_returned` are expected to fail.
