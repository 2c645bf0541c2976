# Fetches whose client has gone block a disk's reads

Open. A stall. The review's storage 5.

**How it showed.** On real processes, as the top of its script describes.

**Cause.** Reads wait in one queue with no bound, and are not withdrawn.

**Fix.** None has been tried yet.

**Tests.** [`abandoned_fetches_block_disk_reads`](../../testing/known-bugs/scripts/abandoned_fetches_block_disk_reads.py) is expected to fail.
