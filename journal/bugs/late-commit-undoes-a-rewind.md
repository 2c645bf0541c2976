# A late OffsetCommit can undo a rewind, if it was sent to a broker that later became the coordinator

Open. A wrong answer, as in Kafka. What is left of [late commits](late-offset-commit-is-not-recognised.md).

**How it showed.** In a story, a client that is no member sends a commit of 101 to a broker that is not its coordinator, where it is delayed. The client commits 101 at the coordinator, and then 73.
The first broker becomes the coordinator, and takes the late commit.

**Cause.** On a connection that is older than its election, a new coordinator doubts only the commits that lower an offset.

**Fix.** None yet. Not tried: closing every such connection, which would fail one commit at each change of coordinator for the clients that share their connections.

**Cost.** None.

**Tests.** `a_late_commit_does_not_undo_a_rewind_at_a_broker_that_has_since_become_the_coordinator` is expected to fail.
