# A paused broker denied a write by its old ACLs

Status: fixed, wrong answer

Fixed. A breach of P85 and P1 after one pause. Found by a tester of logins under faults.

**How it showed.** A right was granted while a leader was paused. When it woke, it failed the waiting writes with `TOPIC_AUTHORIZATION_FAILED`, which no client retries.

**Cause.** A connection's thread screens a write before it decompresses it, and did not ask for the lease. The broker held the request until its lease was renewed, and then gave the screen's verdict.

**Fix.** The screen waits for the lease as a login does. Without one it refuses nothing, and leaves the verdict to the broker.

**Cost.** A lock and a reading of the clocks for each Produce request of a user whom ACLs bind. That was not timed.

**Test.** `a_paused_broker_denies_no_write_that_was_allowed_meanwhile`.
