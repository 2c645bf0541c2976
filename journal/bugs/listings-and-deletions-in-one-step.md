# Listing a coordinator's groups, or deleting a large one, was one step of its broker

Status: fixed, other

Fixed. A stall. The coordinators' part of the review's R21.

**How it showed.** By reading. ListGroups, ListTransactions, DescribeGroups, OffsetFetch and DeleteGroups could each handle hundreds of megabytes at once.

**Cause.** Only the memory budget bounded their work.

**Fix.** They count toward the [coordinators' workload](../coordinator-workload.md). Listings keep a cursor from step to step. A deleted group is gone at once, and its tombstones are written over several steps.
A large description or OffsetFetch is answered `COORDINATOR_LOAD_IN_PROGRESS` once the step is full.

**Cost.** Clients retry those. A large group's id is refused in the same way until its last tombstone is written.

**Tests.** `many_groups_are_listed_in_slices_and_each_once` and `a_huge_group_is_gone_at_once_and_erased_in_slices`, both seen to fail with the fix switched off, and
`one_step_tells_all_the_offsets_of_a_large_group_only_so_often_and_a_few_of_them_always`. The review has no script for this.

**Review.** Read only. Nothing was found.
