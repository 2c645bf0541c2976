# Batches that were too large to keep escaped every quota

Status: fixed, other

Fixed. A broken promise. Caused by [the answer to an oversized Produce](large-record-is-never-answered.md), whose reviewer noticed it.

**How it showed.** In a test, a client with a quota of 1,000 bytes a second sent oversized batches of 3 MiB, and each was read at once. So a quota did not keep a client from filling a broker's link.

**Cause.** Such a frame was discarded before the quotas were looked at, and only what was left of it was charged.

**Fix.** It waits for its client's quotas like any other request, and all its bytes are charged.

**Cost.** A producer with a quota pays for a batch that is refused as too large.

**Tests.** `a_batch_that_is_discarded_as_too_large_counts_toward_the_quota` failed before the fix.

**Review.** Read only, and no fault found. A muted connection holds only the frame's beginning, and a change of the quota ends its wait.
