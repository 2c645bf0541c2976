# A large static group that restarts exhausts its coordinator

Open. A crash. The review's coordinators 2.

**How it showed.** On real processes, as the top of its script describes.

**Cause.** Each small request writes the whole group or member again, and nothing bounds a shard's uncommitted bytes.

**Fix.** None has been tried yet.

**Tests.** [`static_restarts_exhaust_memory`](../../testing/known-bugs/scripts/static_restarts_exhaust_memory.py) and [`tiny_heartbeats_exhaust_memory`](../../testing/known-bugs/scripts/tiny_heartbeats_exhaust_memory.py) are expected to fail.
