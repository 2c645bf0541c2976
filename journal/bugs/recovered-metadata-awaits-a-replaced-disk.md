# Recovered metadata makes a partition wait five minutes for a disk that has been replaced

Open. A stall. Found by a tester of [the fix that waits for a late holder](skip-gives-up-a-late-holders-records.md), on real processes.

**How it showed.** After the controllers' backup, a partition was moved to its leader and a fourth broker. Every node was killed, the controllers were restored, the fourth broker's disks were emptied, and the leader started 25 s late.
The partition then served no reads or writes until `controller.repair_grace` had passed, which is five minutes by default. It healed with every record.

**Cause.** The metadata that is recovered from the late leader lists the fourth broker's old disks as absent, beside the new ones at the same paths. A disk is marked as replaced only when its successor is attached,
and that had happened before the recovery. So the replica on the old disk is given the grace of one that may come back.

**What was tried.** An absent disk was marked as replaced while another was in use at its path. That cured the stall, and was undone, since a tester lost an acknowledged record with it:
if the *older* disk was mounted there, the later and intact one counted as gone, and no election waited for it. Left to try: keep the disk absent, and only waive the grace before its repair.
`hawser remove-disk` with the old disk's path ends the wait. That command [used to refuse the path](remove-disk-cannot-name-a-shared-path.md).

**Tests.** `the_late_holders_partition_does_not_wait_for_the_old_disk_of_its_emptied_follower` is expected to fail. `the_removal_of_that_disk_ends_the_wait` shows the way out.

**Review.** On real processes the attempt cured the stall, and lost the record in two runs of two. That took restored controllers, old images of the other two holders, and the older disk's broker starting first.
Without the old images it skipped offsets needlessly. Since the undoing, those cases keep the record and skip nothing.
If the older disk opens only after the recovery, the record was lost before the attempt too, which [has been fixed since](replaced-disk-makes-its-successor-gone.md).
