# A librdkafka consumer reads nothing if its coordinator moved just after an assignment

Open. A stall. The review's K14.

**How it showed.** The group's coordinator was handed over between a consumer's assignment and its OffsetFetch. The consumer kept its partitions, and read none of them.

**Cause.** We answered `NOT_COORDINATOR`, as Kafka does. librdkafka passes that on to the application, and does not ask again until its next assignment.

**Fix.** None yet. We tried closing the connection instead, if a member had used it. That is not enough: librdkafka 2.16 connects to the same broker again, and repeats
the OffsetFetch there before any heartbeat has told it of the move. The former coordinator probably has to pass the request on to the new one.

**Cost.** None.

**Tests.** `consumer_stalls_when_coordinator_moves_at_assignment` is expected to fail.
