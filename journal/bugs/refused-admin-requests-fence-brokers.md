# Huge admin requests get brokers fenced, although they are refused

Open. A stall. The review's shell 6.

**How it showed.** On real processes, as the top of its script describes.

**Cause.** A request may have half a million items, and work that is resumed after a wait earns no rest.

**Fix.** None has been tried yet.

**Tests.** [`refused_admin_requests_stop_writes`](../../testing/known-bugs/scripts/refused_admin_requests_stop_writes.py) is expected to fail.
