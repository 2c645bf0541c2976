# A partition had two owners for a moment

Status: fixed, wrong answer

Fixed. Broken promise P50. Found while [churning groups](leave-goes-to-a-former-coordinator.md) were traced.

**How it showed.** Once, among about 1,000 short-lived members with `group.protocol=consumer`, a partition was assigned to a second member 0.6 s before Java's revoked it.

**Cause.** That run's requests were not logged, so this is inferred. A member acknowledges an assignment when it has applied it, and may have been sent the next by then: in another run, 19 of Java's 477 acknowledgements lacked a partition that it had been sent.
If the partition's target had changed again, the coordinator saw that the member did not list it, and freed it at once, while the member was taking it up. Kafka's source has the same rule.

**Fix.** Such an acknowledgement confirms only what was revoked before. The next revocation begins at the next heartbeat.

Rejected: beginning it at once, and waiting for another acknowledgement. A client that skips the assignment in between may see no change, and send none.

**Cost.** One more heartbeat, of 200 ms, in that case.

**Test.** `a_partition_that_its_owner_is_just_taking_up_is_given_to_nobody_else`.
