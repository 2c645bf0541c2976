# A partition whose disks were full could not move to the brokers that were added for it

Status: fixed, other

Fixed. A stop, which [the wait for an added broker's arrival](absent-broker-became-a-holder-after-the-backup.md) had brought in. Found in its review.

**How it showed.** The disks of all three brokers filled up, and two brokers were added. The new replicas never joined the ISR, so the partition took no writes and its move freed no space.
`hawser status` offered `hawser remove-disk` for each of the disks that held the records. One full disk and one dead broker did the same.

**Cause.** A full disk is given no metadata, so its broker had missed the arrival for as long as it stayed full.

**Fix.** A replica on a full disk of a running broker is not waited for (`controller/src/state_machine/arrivals.rs`).

**Cost.** Such a disk [cannot show restored controllers that the broker was added](added-broker-leaves-no-trace.md), as was so before the wait.

**Tests.** `a_partition_whose_disks_are_all_full_takes_writes_on_brokers_that_were_added_for_it` fails without the fix.

**Review.** Read, and its stories were run with 20 seeds. No flaw was found: the exemption ends when the disk has room or its broker is fenced, and a failed disk is waited for only while no other disk of its broker has stored the arrival.
The stories' helper now waits for the fence before it removes a broker, and no assertion has changed.
The simulator's audit, which was changed beside it, is stricter than before: it passes over a dead disk only while that hangs.
