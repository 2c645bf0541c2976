# Restored controllers used offsets again if the disks that should show an added broker were full or had been emptied

Status: fixed, lost data

Fixed. Lost data. What was left of [a broker that they know nothing of](absent-broker-became-a-holder-after-the-backup.md). Found in the review of that fix.

**How it showed.** Two of a partition's three replicas were out of the ISR when the controllers were backed up. A broker was added, and acknowledged a record with the third. The controllers were restored without those two brokers,
and acknowledged another record at the same offset. It took one more fault. Either a replica's disk was full all along, and its broker then crashed. Or the one other broker that had stored the arrival started with an empty disk.

**Cause.** A full disk stores no arrival, and [must not hold up the broker that was added for it](full-disks-keep-added-brokers-out.md). An emptied broker counts as heard, although it has forgotten the arrival.

**Fix.** [Any holder that is unheard or lost costs a skip](absent-holder-went-on-with-less-than-the-backup-requires.md), whoever else is absent. That entry has the cost, and what is left.
The wait for an arrival is kept, since it still lets restored controllers know when not to commit [batches that may have been replaced](removed-rival-replaced-uncommitted-batches.md).

**Tests.** `restored_controllers_suspect_an_added_broker_that_a_full_disk_could_not_record` and `restored_controllers_suspect_an_added_broker_although_its_witness_has_lost_its_disk` were the expected failures.

**Review.** The rule was read, and [run on real processes](absent-holder-went-on-with-less-than-the-backup-requires.md) with a lowered min ISR. No broker was added there.
