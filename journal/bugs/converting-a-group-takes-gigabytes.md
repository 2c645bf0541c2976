# One heartbeat converts a classic group into gigabytes

Open. A stall. The review's coordinators 8.

**How it showed.** On real processes, as the top of its script describes.

**Cause.** Members' metadata is charged as opaque bytes, and is decoded later, with partitions that do not exist.

**Fix.** None has been tried yet.

**Tests.** [`one_heartbeat_converts_huge_group`](../../testing/known-bugs/scripts/one_heartbeat_converts_huge_group.py) is expected to fail.
