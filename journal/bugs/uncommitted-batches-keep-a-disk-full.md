# Deleting a topic did not free a full disk whose journal files held uncommitted batches

Status: fixed, other

Fixed. A stop. What [the emergency file](full-disk-has-no-room-to-sort.md) had left. Found by a developer or a reviewer; which of them was not recorded.

**How it showed.** In a test, each journal file of a full disk held an uncommitted batch of a tiny log. A quarter of the data was deleted, and the disk stayed full. On a cluster it takes several partitions that cannot commit, each since another time.

**Cause.** Only committed batches are sorted, so such a file could not be freed. Copying its other batches took space and gave none back.

**Fix.** Once a full disk has sorted such a file, it writes the uncommitted batches that begin there again at the journal's head, before it sorts the next. One group commit truncates each log and appends the same batches, so no format has changed.
Logs with a corrupt uncommitted batch are left alone, and so are [those whose uncommitted batches are nearly as large as the file](emergency-file-runs-out.md).

**Cost.** Such a disk frees at most one of these files in each tick.

**Tests.** `a_delete_frees_a_full_disk_although_its_journal_files_hold_uncommitted_batches` was expected to fail, and passes. `a_power_loss_while_uncommitted_batches_are_written_again_loses_none`.

**Review.** It could [hide a replica's lost batches in two ways](rewrite-hides-a-lost-tail.md), which are fixed. Storage's model test reaches a rewrite about 900 times in 600 runs with full disks and crashes, and the simulator reaches it too.
A rewrite that finds no space for its group commit stays first among the waiting requests, so no log changes before it. That was only read.
