# Deleting a topic does not free a disk that has no space left at all

Open. A stop. The review's K15, storage 3 and R12.

**How it showed.** On real processes, as the top of its script describes.

**Cause.** A journal file is freed only after its live batches have been copied, which needs space. The reserve is only a threshold, so the disk's own writes or another program can use it up. The review's script in which another program takes the space now passes, although nothing was done for it, so we do not count that as a fix.

**Fix.** None has been tried yet.

**Tests.** [`full_disk_stays_full_after_delete`](../../testing/known-bugs/scripts/full_disk_stays_full_after_delete.py) is expected to fail.
