# An uncommitted change in a controller's backup passed for a second history

Status: fixed, other

Fixed. A stop, which needed an operator. Found by the simulator.

**How it showed.** The active controller was backed up with a structural change at the end of its log, which its successor then replaced. Later all controllers were restored.
They said that every broker's disks contradicted them, and would not go on.

**Cause.** The restored controllers took the change for a decision: they committed it if they elected a leader before a broker's disks had opened, and otherwise the salvage
replayed it. Each history then had a structural change that the other lacked, which [cannot be joined](diverged-metadata.md).

**Fix.** A salvage stops before an uncommitted structural change that a broker's copy of the metadata shows to have been replaced. And after a start, a controller
whose log ends with such a change stands for election only once a broker has said what its disks have seen. It waits 5 s for a broker to start, and then
for as long as one is opening its disks. If none starts, the change is committed after all, and that part of the bug is [still open](diverged-metadata.md).

**Cost.** If the controllers all stop in the middle of a structural change, they elect a leader only once some broker has opened a disk, or after 5 s in which none runs.

**Tests.** `a_salvage_drops_a_change_in_a_backup_that_a_later_leader_had_replaced` and `nor_is_that_change_committed_before_the_brokers_disks_have_opened`. Both fail without the fix,
and the second also with only its first half.

**Review.** It did not hold if [an emptied broker spoke first](emptied-broker-ends-the-wait-for-a-witness.md), which is fixed. With the power cut at each of the first 12 ms of a topic's deletion, the controllers were back within 3 s.
That a salvage drops no committed change was only read: the copy that lacks it must be of a later term, which every committed entry reaches unless the histories have already parted.
