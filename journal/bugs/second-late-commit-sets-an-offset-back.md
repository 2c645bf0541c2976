# The second of two late commits set an offset back at a coordinator that had returned

Status: fixed, wrong answer

Found by a tester who recorded clients under faults, with librdkafka behind a proxy.

**Cause.** The first commit passed a probe, which hid from the second that its offset had moved at another coordinator.

**Fix.** A probe no longer hides that. librdkafka closes its connection when it turns to another coordinator, so a member's offset that was stored elsewhere shows that this connection was given up. Other libraries keep theirs, and [are only probed](late-change-looks-like-a-timely-one.md).

**Test.** `librdkafkas_second_late_commit_undoes_none_that_its_member_has_made_at_another_coordinator`.
