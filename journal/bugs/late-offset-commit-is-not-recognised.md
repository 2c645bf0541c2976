# A late OffsetCommit set an offset back if its client was no member, or its coordinator had returned

Status: fixed, wrong answer

Fixed. A wrong answer, as in Kafka. Named by the author of the fix for [a member's late commit](late-offset-commit-sets-offset-back.md).

**How it showed.** In two stories, a commit of 73 arrives on an abandoned connection after one of 101 was acknowledged, and the group's offset was then 73. In one the client is no member.
In the other it committed 101 at another broker, and the coordinator then moved back.

**Cause.** A broker remembered only the connections of the members that had committed there.

**Fix.** For clients that are no members it remembers the connection of each partition's last commit. And a connection that is older than the coordinator's election is closed if its commit would lower an offset.
If it was open to an earlier coordinator on that broker, it is closed whatever it commits.

**Cost.** A client that sets an offset back on purpose may have to send that commit again on a new connection. So may one of two clients that commit the same partition without being members, and any client whose coordinator has left and returned.

**Tests.** `a_late_commit_of_a_client_that_is_no_member_does_not_set_its_offset_back` and `a_members_late_commit_does_not_set_its_offset_back_at_a_coordinator_that_has_returned` were expected failures.

**Review.** A late commit still undid a rewind, after the coordinator had left and returned. That is fixed, and `a_late_commit_does_not_undo_a_rewind_at_a_coordinator_that_has_returned` fails without it.
A commit that was sent to a broker before it had ever been the coordinator [could still do so](late-commit-undoes-a-rewind.md). Its fix closes every connection that is older than the election, whatever it commits.
