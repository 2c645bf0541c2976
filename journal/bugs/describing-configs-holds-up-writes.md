# Many large DescribeConfigs hold up all writes

Open. A stall. The review's K25.

**How it showed.** On real processes, as the top of its script describes.

**Cause.** The answers have no bound, and are built on the broker's thread.

**Fix.** None has been tried yet.

**Tests.** [`describing_configs_holds_up_all_writes`](../../testing/known-bugs/scripts/describing_configs_holds_up_all_writes.py) is expected to fail.
