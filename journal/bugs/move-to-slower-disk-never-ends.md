# A move to a disk that is slower than the partition's writes never ends

Open. A stall. The review's replication 8.

**How it showed.** On real processes, as the top of its script describes.

**Cause.** Nothing slows the producers for the new replica, so it jumps again and again, and each jump opens a new gap.

**Fix.** None has been tried yet.

**Tests.** [`hot_move_to_slower_disk_never_ends`](../../testing/known-bugs/scripts/hot_move_to_slower_disk_never_ends.py) is expected to fail.
