# A member committed an offset for a partition that it had handed over

Status: fixed, wrong answer

Fixed. A wrong answer. The review's coordinators 4.

**How it showed.** In a group of the consumer protocol, a member gave up a partition, and the new owner committed offset 100 there.
The first member's late commit of 10, plain or in a transaction, was then accepted under the epoch in which it had owned the partition.

**Cause.** A member that confirms one revocation and is at once given another keeps its epoch, and a commit under the current epoch was accepted for any partition.

**Fix.** While a member is revoking, it may commit only for the partitions that it still holds. A member that has caught up with its group
may name any partition under its new epoch, as in Kafka, because some applications commit every offset that they have ever read.

**Cost.** Such an application's commits are refused while it revokes.

**Tests.** `a_member_that_still_has_more_to_revoke_cannot_commit_for_what_it_has_handed_over`, whose first commit is accepted without the fix.

**Review.** Read only.
