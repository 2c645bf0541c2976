# On slow disks, a transactional producer with short timeouts commits nothing

Status: open

A stall. No record was lost or doubled. Found by torture on `daeca043`: `torture run --seed 1799582917009 --rounds 12 --variety careless`, from 55 s. It was not run again.

**How it shows.** Every operation of every disk takes 100 ms longer, and a broker dies. Every partition takes writes, in a median of 1.0 s. The three clerks aborted all their 16 transactions in 34 s, while other transactional writers committed.

**Cause.** Java's careless clerks have a `delivery.timeout.ms` of 2,100, and their log shows requests given up after 2 s. A transaction's first write to a partition takes two commits, one after the other: the coordinator's, which adds the partition, and then its own.
Each is two writes and [two fsyncs](../two-fsyncs.md), after the group commit that is under way. So it takes about as long as the client waits. The abort then takes more commits, and the next transaction begins alike.
That sum is from the median. Why librdkafka's clerk aborted its four was not traced. The single requests were not timed inside the broker.

**Also seen** in `torture upgrade --seed 9101` on `6abfa754`, where commits took 1.2 to 3.6 s, and a clerk outlived its `transaction.timeout.ms` of 10 s twice.

**Not tried.** Appending the batch while the coordinator's record commits, and answering once both have. A partition would then hold batches of a transaction that its coordinator may never know of, which [the present order](../transaction-markers.md) rules out.

**Test.** Only those seeds, whose timing varies. None is expected to fail.
