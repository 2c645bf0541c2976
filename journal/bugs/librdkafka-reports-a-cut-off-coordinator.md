# A torture seed failed on librdkafka's report of a coordinator that was cut off

Status: not fixed

`seeds::seed_1` failed once, on eight cores at a load average of 70 to 90. No broker rejected anything.

**How it showed.** Both of librdkafka's group members reported `_TRANSPORT`, "Failed to fetch committed offsets", which the check counts as a rejected request. Java's classic group was also said not to have read to the end.

**Cause.** Each member sent an OffsetFetch to broker 4 at second 54.6, while a disk was failing and a controller was paused. From 54.9 to 61.1 all answers of broker 4 were dropped. The members' sessions of 6 s ran out meanwhile, and the library then handed the application its own transport error. Why the answer took over 0.25 s was not traced.
The second finding follows from the first: after a complaint, the harness does not wait for readers, and that group was waiting out a member whose leave had been lost.

**Wrong guess.** That the new probes had held up the Java group's joins.

The test is unchanged, so it can fail again whenever such a cut outlasts a session with an OffsetFetch in flight. Kafka was not run beside it.
