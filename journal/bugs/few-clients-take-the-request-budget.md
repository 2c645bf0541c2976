# Four clients together can keep all others' large requests waiting

Open. A stall. What [the shares of the budget](stalled-requests-stop-large-writes.md) have left.

**How it showed.** In a test, four users hold all the memory for requests that are arriving, and the four overdrafts. A fifth gets none.

**Cause.** A share is a fixed three quarters, and a request that trickles or waits for memory is never dropped. For the same reason one client's connections can delay each other.

**Fix.** None yet. The client that holds most would have to lose a request when one that holds nothing waits. That must not drop an honest fleet's requests on a slow link, which look the same.

**Tests.** `four_users_requests_leave_memory_for_a_fifth_user` is expected to fail.
