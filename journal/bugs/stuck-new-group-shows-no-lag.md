# A consumer that had never committed showed a lag of 0

Status: fixed, wrong answer

**Cause.** The command line, the metrics and the console summed only the partitions with a committed offset. A group without any had a green "Lag 0", and no series on which an alert could fire.

**Fix.** The lag covers each assigned partition too, or all of a topic's while none is assigned. One with records and no commit is unmeasured, and makes the total unknown. An empty one counts as 0, since librdkafka never commits there. `HawserGroupLagUnknown` fires for a group that has members.

**Not chosen.** Counting from the log's start would be wrong for a consumer that begins at the end. The first fix counted every partition, also beside an assignment. That broke the benchmark's own test, whose groups each take half of a topic by an assignor of their own.

**Cost.** A group without members that reads only some partitions on purpose has an unknown total, with the known part beside it. Classic assignments are decoded off the broker's thread, since clients choose their size.

**Tests.** `a_consumer_that_has_never_committed_has_an_unknown_lag`, `a_partition_with_records_and_no_commit_shows_beside_the_others`.
