# Requests that stall halfway stop all large writes

Open. A stall. The review's shell 8.

**How it showed.** On real processes, as the top of its script describes.

**Cause.** A frame is granted memory for bytes that have not come, and a live frame queues behind the stalled ones each time that it grows.

**Fix.** None has been tried yet.

**Tests.** [`stalled_requests_stop_large_writes`](../../testing/known-bugs/scripts/stalled_requests_stop_large_writes.py) is expected to fail.
