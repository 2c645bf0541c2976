# One broken link leaves transactions open, and visible in only some of their partitions

Open. A stall. The review's promises 2 and devices 7.

**How it showed.** On real processes, as the top of its script describes.

**Cause.** Markers go only over the direct link from the coordinator to the leader.

**Fix.** None has been tried yet.

**Tests.** [`broken_link_leaves_transactions_open`](../../testing/known-bugs/scripts/broken_link_leaves_transactions_open.py) is expected to fail.
