# A late OffsetCommit undid a rewind, if it was sent to a broker that later became the coordinator

Status: fixed, wrong answer

Fixed. A wrong answer, as in Kafka. What was left of [late commits](late-offset-commit-is-not-recognised.md). Found by a developer or a reviewer; which of them was not recorded.

**How it showed.** In a story, a client that is no member sends a commit of 101 to a broker that is not its coordinator, where it is delayed. The client commits 101 at the coordinator, and then 73.
The first broker becomes the coordinator, and takes the late commit.

**Cause.** On a connection that is older than its election, a new coordinator doubted only the commits that lower an offset.

**Fix.** It takes no commit on such a connection, and closes it. That replaces two narrower rules.

**Cost.** After a change of coordinator, a client that commits on a connection which it had opened for something else must send one commit again, as after `NOT_COORDINATOR`.
franz-go, sarama and KafkaJS share their connections so. The consumers of Java and librdkafka open one for their coordinator.

**Tests.** `a_late_commit_does_not_undo_a_rewind_at_a_broker_that_has_since_become_the_coordinator` was an expected failure.

**Review.** No fault found. KafkaJS, aiokafka, kafka-python and librdkafka committed by hand before and after each of eight moves of their coordinator, and every call succeeded.
Java, franz-go and sarama ran only their tests of a group through deaths and a move.
