# Recovered metadata made a partition wait five minutes for a disk that had been replaced

Status: fixed, other

A stall. Found by a tester of [the fix that waits for a late holder](skip-gives-up-a-late-holders-records.md), on real processes.

**How it showed.** After the controllers' backup, a partition was moved to its leader and a fourth broker. Every node was killed, the controllers were restored, the fourth broker's disks were emptied, and the leader started 25 s late.
The partition then served no reads or writes until `controller.repair_grace` had passed, which is five minutes by default. It healed with every record.

**Cause.** The metadata that is recovered from the late leader lists the fourth broker's old disks as absent, beside the new ones at the same paths. A disk is marked as replaced only when its successor is attached,
and that had happened before the recovery. So the replica on the old disk is given the grace of one that may come back.

**The first fix was undone.** An absent disk was marked as replaced while another was in use at its path. That cured the stall, but a tester lost an acknowledged record with it:
if the *older* disk was mounted there, the later and intact one counted as gone, and no election waited for it.

**Fix.** The disk stays absent, so elections wait for it. But while another is in use at its path, its replicas are rebuilt at once, as those of a failed disk are, and it is forgotten once it has none.
That also ends a regression from [letting only an unused disk replace another](replaced-disk-makes-its-successor-gone.md), which the promise check found: after a broker's disks had been wiped and then restored from earlier images, 73 replicas waited out the same grace.

**Cost.** Replicas are copied although their disk might have been mounted again soon.

**Tests.** `the_late_holders_partition_does_not_wait_for_the_old_disk_of_its_emptied_follower` and `replicas_are_rebuilt_at_once_if_an_earlier_disk_has_taken_the_path_of_theirs`.
A story that ended the wait with [`hawser remove-disk`](remove-disk-cannot-name-a-shared-path.md) is gone, since there is no wait to end. The first test has taken over its reading of the records.

**Review of the first fix.** On real processes it cured the stall, and lost the record in two runs of two. That took restored controllers, old images of the other two holders, and the older disk's broker starting first.
Without the old images it skipped offsets needlessly. Since the undoing, those cases keep the record and skip nothing.
If the older disk opens only after the recovery, the record was lost before the attempt too, which [has been fixed since](replaced-disk-makes-its-successor-gone.md).
