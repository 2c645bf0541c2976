# A consumer that had never committed showed a lag of 0

Status: fixed, wrong answer

**Cause.** The command line, the metrics and the console summed only the partitions with a committed offset. A group without any had a green "Lag 0", and no series on which an alert could fire.

**Fix.** The lag covers every partition of each topic in which the group has an offset or an assignment. One with records and no commit is unmeasured, and makes the total unknown. An empty one counts as 0, since librdkafka never commits there. `HawserGroupLagUnknown` fires for a group that has members.

**Not chosen.** Counting from the log's start would be wrong for a consumer that begins at the end. Counting only assigned partitions would hide one that nobody reads.

**Cost.** A group that reads only some partitions on purpose has an unknown total, with the known part beside it. Classic assignments are decoded off the broker's thread, since clients choose their size.

**Tests.** `a_consumer_that_has_never_committed_has_an_unknown_lag`, `a_partition_with_records_and_no_commit_shows_beside_the_others`.
