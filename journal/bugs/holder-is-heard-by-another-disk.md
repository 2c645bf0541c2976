# Restored controllers stop waiting for a holder as soon as another disk of its broker has opened

Open. Lost data. Found by running a story with other seeds, of which 3 in 20 failed.

**How it shows.** A leader acknowledges a record after the controllers' backup. The controllers and its follower are restored, and rightly wait for it. Its broker starts, and the disk without the replica opens first.
Another replica is elected at once. When the second disk opens the metadata is salvaged, the later epoch wins although it has no records, and the acknowledged record is truncated.

**Cause.** A broker counts as heard once any of its disks is attached (`controller/src/state_machine/unheard.rs`). But a failover is written only to disks that have something else to write, so an idle disk shows nothing of it.

**A cure that is left to try.** A holder could count as unheard until its own disk has been shown. That has not been built.
To keep the whole broker unheard while a disk is opening would be simpler, but one disk that hangs would then hold up the replicas on the others, and one that is not mounted would still be missed.

**What limits the harm.** Every controller must have been restored, and no disk that has seen later metadata may be open yet. After restoring controllers, start all the brokers, with their disks, before them.

**Tests.** `restored_controllers_wait_for_the_disk_of_a_holder_whose_other_disk_opens_first` is expected to fail.
`restored_controllers_wait_for_an_absent_holder_whose_follower_was_restored_with_them` fails in the same way with seeds in which the disks open in that order.
