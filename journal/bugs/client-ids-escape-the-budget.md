# Client ids escape a coordinator's memory budget

Open. A crash. The review's coordinators 9.

**How it showed.** On real processes, as the top of its script describes.

**Cause.** A later heartbeat is charged only for its subscription.

**Fix.** None has been tried yet.

**Tests.** [`client_ids_escape_the_memory_budget`](../../testing/known-bugs/scripts/client_ids_escape_the_memory_budget.py) is expected to fail.
