# The end of a second process passed for the end of the paused broker whose id it wanted

Status: fixed, other

Fixed. A stall. Named by the author of [the last fix](waiting-process-ends-a-paused-broker.md), and reproduced in the controller's stories.

**How it showed.** A broker was silent, and a second process with other disks waited for its id. When that one ended, a third was let in at once, without `controller.repair_grace`.

**Cause.** A link follows the address that a process claims, and a refused connection was reported without saying where. A standby keeps the claimed address, and the active controller has it for a moment at each attempt.

**Fix.** The report names the address that refused. A controller ignores it if the broker is registered at another.

**Cost.** If the silent broker ends after the second process has, that may go unnoticed, and a replacement with other disks waits for the grace period or `hawser remove-broker`.

**Tests.** `the_end_of_a_second_process_does_not_free_a_silent_brokers_id` fails if the address is not compared. `a_peer_that_dies_is_reported_once_though_the_link_was_idle` now checks the address too.

**Review.** Run with real processes. The second was killed, and the standby controllers took that for an end. A third still waited, also after the active controller had been killed, and exited when the first woke.
When the first was killed instead, the active controller noticed, and let the third in within a second. The changed test is stricter.
