# A running `hawser consume` or `hawser produce` never learned that its topic had grown

Status: fixed, wrong answer

Found by a tester of the operator's tools.

**How it showed.** A topic grew from one partition to four. A running consumer then printed 27 of 40 records without a warning, and a running producer went on hashing keys by the old count.

**Cause.** Each command listed the partitions only once.

**Fix.** Both look again every 5 s, and the consumer reads a new partition from its start. One with `--until` keeps to the partitions that it began with.

**The first fix caused a stall.** It asked the bootstrap broker, so a tester who froze that one held both commands up for 10 s. They now ask a broker that they are using already. Only that tester's script shows it.

**Cost.** One Metadata request in 5 s.

**Test.** `running_commands_take_up_the_partitions_that_a_topic_gains`.

**Review.** In the case that showed it, the consumer now prints all 40 records. The producer hashed by the old count 2 s after the growth, and by the new one after 6 s. Neither was delayed by the death of a broker, or of all controllers.
**There is another cost:** when the broker that they ask for metadata froze, records were delayed once by 10 s, although it had none of their partitions. Before the fix they were not.
