# A cluster whose disks were replaced, or one of them copied for the upgrade, deleted no objects

Status: fixed, other

**Found by.** The tester of [the roll call](../store-ownership.md), whose regression it was.

**How it showed.** Every disk was replaced by `hawser disk open`, and later everything restarted. Or brokers got a copy of their disk and the new release in one restart.

**Cause.** Only the disks that a broker had at its start got its last sign. And disks of the old release had no vote, so one copy among them decided for good.

**Fix.** A disk gets the files when it comes into use. An old disk that [is shown to be an original](rehearsal-with-the-old-release-owns-the-store.md) votes.

**Cost.** If half of the brokers move to copies while they are upgraded, the operator's word is still needed, and the changelog says so. A rehearsal of that very procedure has the same disks and the same store,
since the original, on the old release, renews no sign.

**Tests.** `a_cluster_whose_disks_were_all_replaced_while_it_ran_still_deletes`, `one_disk_that_was_copied_for_the_upgrade_is_outvoted`.
