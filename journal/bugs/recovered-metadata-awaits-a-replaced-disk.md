# Recovered metadata made a partition wait five minutes for a disk that had been replaced

Fixed. A stall. Found by a tester of [the fix that waits for a late holder](skip-gives-up-a-late-holders-records.md), on real processes.

**How it showed.** After the controllers' backup, a partition was moved to its leader and a fourth broker. Every node was killed, the controllers were restored, the fourth broker's disks were emptied, and the leader started 25 s late.
The partition then served no reads or writes until `controller.repair_grace` had passed, which is five minutes by default. It healed with every record.

**Cause.** The metadata that was recovered from the late leader listed the fourth broker's old disks as absent, beside the new ones at the same paths. A disk was marked as replaced only when its successor was attached,
and that had happened before the recovery. So the replica on the old disk was given the grace of one that may come back.

**Fix.** An absent disk is also marked as replaced when its broker reports an attached disk in use at the same path (`superseded` in `controller/src/state_machine/disks.rs`).
That is what would have happened had the new disk opened after the recovery. The salvage itself marks nothing, since it cannot tell which of two branches has the later disk.

**Cost.** None. No format has changed.

**Tests.** `the_late_holders_partition_does_not_wait_for_the_old_disk_of_its_emptied_follower` failed before the fix, and now also reads the late holder's record.
A story that ended the wait with [`hawser remove-disk`](remove-disk-cannot-name-a-shared-path.md) is gone, since there is no wait to end.
