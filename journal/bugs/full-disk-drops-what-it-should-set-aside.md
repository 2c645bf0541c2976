# A full disk dropped the batches that it should have set aside

Status: fixed, lost data

Fixed. Lost data. What [the fix for returning replicas](returning-replica-cut-unseen.md) had left. Found by a developer or a reviewer; which of them was not recorded.

**How it showed.** In a test, a disk with no free space was asked to copy uncommitted batches to a `*.log.aside` file, and then to truncate them. It made no file, and truncated them.
They may be the last copy of records that were acknowledged before a skip.

**Cause.** A lack of space for that file was only logged.

**Fix.** The file may take three eighths of the `emergency` file, as the journal may. If that is too little, the group commit waits for space like any other.

**Cost.** While it waits, nothing else is written to that disk. Deletions and trims still free it.

**Tests.** `a_full_disk_still_sets_batches_aside` and `batches_that_cannot_be_set_aside_are_kept_until_a_deletion_has_made_space`. Both failed without the fix, the second with fewer batches than it has now.

**Review.** A deletion that waits frees only its replica's committed batches early, and the uncommitted ones stay in the journal. After a crash at each of the first 20 ticks of the wait
they were in the recovered log or in the file: see `they_outlive_a_crash_although_the_deletion_of_their_replica_has_freed_its_segments`. That the broker then sets them aside again was only read.
