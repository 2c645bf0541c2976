# A late pull still ended a session for good if the answer to it was lost

Status: fixed, other

Fixed. A stall. Found by a reviewer of [the first fix](late-pull-ends-a-session-for-good.md), and reproduced in the simulator.

**How it showed.** As in that entry, but the leader's one answer to the late pull was lost. The follower's replica left the ISR, and stayed out.

**Cause.** A leader sends a reset once, and an idle follower sends nothing that would draw another.

**Fix.** A leader that replaces a follower's session probes on the new one until it is answered.

**Cost.** One more round trip when a session is replaced. Nothing waits for it.

**Tests.** `a_broker_that_restored_controllers_gave_a_lower_epoch_follows_its_leader_again` now delivers its late pulls a second time, and loses the answers. It failed
before the fix.

**Review.** Only read. A confirmation waits for a probe with a later number in the same session, so this one cannot stand in for it. If the follower's new process follows nothing on that leader, it ignores the probes, and they go on
five times a second until it does, as after any feed that is not acknowledged.
