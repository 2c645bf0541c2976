# A salvage can leave a partition without a holder, for the sake of a branch that never served it

Open. A stop, with records that are kept but not served. Found by the simulator's runs that spare no controller.

**How it shows.** A partition is moved after the controllers' backup. The controllers are restored, and register brokers whose disks have not opened. Some of those disks then open, and the later metadata is salvaged.
The partition's replicas have every record, but none counts as a holder, so it stays offline.

**Cause.** A salvage demotes a replica that another branch does not list as a holder, if that branch may have committed records (`controller/src/image/branches.rs`).
It may have if its holders' brokers followed it, unless every disk of theirs has shown that it was never attached there. A disk that has not opened yet, or was emptied, shows nothing.

**A cure that is left to try.** The other branch's metadata says only whether a disk is attached now. It would have to say whether the disk has been since the branches parted. That has not been built.

**What limits the harm.** No record is deleted, and `hawser status` gives the `hawser elect-unclean` that ends the wait. After restoring controllers, start all the brokers, with their disks, before them.

**Tests.** `a_salvage_keeps_the_holders_although_a_branch_that_attached_no_disk_lists_others` is expected to fail.
