# A returning replica was cut if it had not noted that its further records were committed

Status: fixed, lost data

Fixed. Lost data. Found by reading, and reproduced in the simulator.

**How it showed.** After a blackout two disks had lost the last acknowledged record, and went on without the third, as `controller.comparison_wait` allowed. The third came back with the only copy,
and was truncated to follow them. If it had been replaced meanwhile, it was deleted.

**Cause.** A replica is kept only if it knows of a commit that was skipped. Its disk notes a commit up to a second late.

**Fix.** Such a replica first copies its uncommitted batches to a `*.log.aside` file on its disk, and says so in its log. Keeping the replica instead would need an operator for most busy partitions,
since after any crash one replica has batches that were never acknowledged.

**Cost.** An operator has to remove those files. The records are not served again, and `hawser status` does not show them.

**Tests.** `skipped_records_that_a_returning_replica_did_not_know_to_be_committed_are_set_aside`, which failed before the fix.

**Review.** The record was in the file in each of 240 stories. The replica was cut or replaced, or its broker had been removed. In the first 120 ms after its return it
lost its power again, or ran out of file descriptors. A full disk [dropped the batches](full-disk-drops-what-it-should-set-aside.md), which is fixed.
