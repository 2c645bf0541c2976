# Restored controllers stopped waiting for a holder as soon as another disk of its broker had opened

Status: fixed, lost data

Fixed. Lost data. Found by running a story with other seeds, of which 3 in 20 failed.

**How it showed.** A leader acknowledged a record after the controllers' backup. The controllers and its follower were restored, and rightly waited for it. Its broker started, and the disk without the replica opened first.
Another replica was elected at once. When the second disk opened the metadata was salvaged, the later epoch won although it had no records, and the acknowledged record was truncated.

**Cause.** A broker counted as heard once any of its disks was attached. But a failover is written only to disks that have something else to write, so an idle disk shows nothing of it.

**Fix.** When an unheard broker registers a new process, each of its disks is noted as unheard until it has been shown, and so are the replicas on it (`controller/src/state_machine/unheard.rs`).
A process that has kept running still speaks for all its disks. So does any disk for a broker that has no replica of the partition, since a move is written to every disk.

**Cost.** After a restart of everything, a replica whose disk has not opened costs its partition [what an absent holder does](../../docs/internals/promises.md#the-wait-after-a-restart-of-everything). With the defaults that is nothing by itself.
Beside a second broker or disk that is absent, or beside one replica that stopped and one that crashed, it is a skip or a wait. `hawser status` names the disk, and the `hawser remove-disk` that ends the wait.
Feature level 3 has a new note in the metadata log.

**Tests.** `restored_controllers_wait_for_the_disk_of_a_holder_whose_other_disk_opens_first` was the expected failure. `restored_controllers_wait_for_an_absent_holder_whose_follower_was_restored_with_them` now passes with the seeds 0 to 19.
See also `restored_controllers_wait_for_the_disk_of_a_holder_that_cannot_be_opened`, and the control `a_disk_that_does_not_open_costs_a_restart_of_everything_one_skip_and_no_operator`. The model check has one disk for each broker.

**Review.** No new bug was found. The simulator ran 1,620 restarts in random orders, with and without the fix, in which one holder's disk or broker was dead, hung, slow, emptied or removed.
Under restored controllers 102 of them used an offset again without the fix, and none with it. Without a restore the fix changed the outcome of 12: each is the skip above, for a disk that had not opened while a fourth broker was late.
A disk that opens only after the skip, with records of its own, can leave the partition without a holder once the metadata is salvaged. Feature level 2 was only read, and no real processes were run.

**Since then.** [A later fix](absent-holder-went-on-with-less-than-the-backup-requires.md) has made one absent or lost holder cost a restart a skip after all, and changed these tests to match.
