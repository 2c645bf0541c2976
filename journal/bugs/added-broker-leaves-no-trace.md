# Restored controllers use offsets again if the disks that should show an added broker were full or have been emptied

Open. Lost data. What is left of [a broker that they know nothing of](absent-broker-became-a-holder-after-the-backup.md). Found in the review of that fix.

**How it shows.** Two of a partition's three replicas are out of the ISR when the controllers are backed up. A broker is added, and acknowledges a record with the third. The controllers are restored without those two brokers,
and acknowledge another record at the same offset. It takes one more fault. Either a replica's disk was full all along, and its broker then crashed. Or the one other broker that had stored the arrival starts with an empty disk.

**Cause.** A full disk stores no arrival, and [must not hold up the broker that was added for it](full-disks-keep-added-brokers-out.md). An emptied broker counts as heard, although it has forgotten the arrival.

**Cures that are left to try.** Neither has been built. A full disk could write its position in the metadata alone, into the space that its journal has reserved.
A broker that shows only new disks could count as unheard for `may_be_outrun`. A clean restart with one dead broker and one emptied one would then skip offsets.

**What limits the harm.** Every controller must have been restored, and every disk that has seen later metadata must be absent. After restoring controllers, start all the brokers before them.

**Tests.** `restored_controllers_suspect_an_added_broker_that_a_full_disk_could_not_record` and `restored_controllers_suspect_an_added_broker_although_its_witness_has_lost_its_disk` are expected to fail.
