# Millions of segments stall a healthy disk at every checkpoint

Open. A stall. The review's storage 6.

**How it showed.** On real processes, as the top of its script describes.

**Cause.** Nothing bounds the catalog, and it is encoded under the disk's lock.

**Fix.** None has been tried yet.

**Tests.** [`many_segments_stall_the_disk`](../../testing/known-bugs/scripts/many_segments_stall_the_disk.py) is expected to fail.
