# A record that its topic allows gets no answer if it is over `clients.max_request_bytes`

Open. A stall. The review's clients 4.

**How it showed.** On real processes, as the top of its script describes.

**Cause.** `max.message.bytes` may be set above what a request can carry, and such a request closes its connection.

**Fix.** None has been tried yet.

**Tests.** [`large_record_is_never_answered`](../../testing/known-bugs/scripts/large_record_is_never_answered.py) is expected to fail.
