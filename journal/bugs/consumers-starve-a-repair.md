# Consumers that replay history almost stop a repair

Open. A stall. The review's devices 4.

**How it showed.** On real processes, as the top of its script describes.

**Cause.** Backfill gets one read in seventeen, however long each takes, and the receiver drops a chunk that comes after 5 s.

**Fix.** None has been tried yet.

**Tests.** [`replaying_consumers_stop_a_repair`](../../testing/known-bugs/scripts/replaying_consumers_stop_a_repair.py) is expected to fail.
