# A hung disk fills its broker's memory

Open. A crash. The review's replication 7.

**How it showed.** On real processes, as the top of its script describes.

**Cause.** Unsynced bytes are bounded for each replica, and not for the disk.

**Fix.** None has been tried yet.

**Tests.** [`hung_disk_fills_brokers_memory`](../../testing/known-bugs/scripts/hung_disk_fills_brokers_memory.py) is expected to fail.
