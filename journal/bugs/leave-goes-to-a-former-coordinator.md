# After a pause, partitions of churning groups had no owner for a minute

Status: fixed, other

Fixed where the member asked to leave. A stall. The tester of connectors noted it as a lead.

**How it showed.** Members lived for up to 14 s, and brokers were paused for up to 6 s. Some partitions then had no owner for 50 to 70 s. Describing the groups showed members that had long closed.

**Cause.** A client asks only once to leave. A paused broker loses its partitions after 1.2 s, so it refused that request when it woke, and the new coordinator waited for the session to end.
Kafka waits 9 s before it fences a broker, so such pauses move no coordinator. It still left one of the five groups without an owner for 56 s, in one run.

**Fix.** The former coordinator passes the leave on, from feature level 5. The member may have joined again under the same id, so it is removed only if it sends no heartbeat in the next 4 s.

**Cost.** A member that has joined again, and whose heartbeats are over 4 s apart, must join once more.

**Test.** `a_member_that_leaves_at_its_former_coordinator_does_not_keep_its_partitions_for_a_session`.
