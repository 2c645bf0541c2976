# One broken link keeps a coordinator loading

Open. A stall. The review's replication 6.

**How it showed.** On real processes, as the top of its script describes.

**Cause.** A shard loads once every holder has adopted the epoch, and a follower counts as late only while a write waits for it.

**Fix.** None has been tried yet.

**Tests.** [`one_broken_link_stops_a_coordinator`](../../testing/known-bugs/scripts/one_broken_link_stops_a_coordinator.py) is expected to fail.
