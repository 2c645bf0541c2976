# At a slow disk, a consumer whose requests time out can get nothing at all

Status: open

A stall, which loses nothing (P14, P52). Found by `torture upgrade --seed 103496332` on `daeca043`, after the level had been raised. `ea781db6` has it too.

**How it shows.** Every disk took 100 ms for each operation, and a broker was killed. Two groups fell behind during their rebalances, and then read nothing of several partitions for 30 s, while consumers at the end of the log read on.
Torture's Java clients give a request 2 s, and their log shows Fetch requests timing out again and again.

**Staged.** 32 consumers read one such disk from the start. With requests that time out after 2 s, 6 to 29 of them got no record in 20 s, in four runs. With librdkafka's default timeout each got 34 or more.
That this is what stopped the groups is inferred from those timeouts, since the brokers do not log their reads.

**Cause,** by reading `broker/disks/reads.rs`. A Fetch that needs the disk waits for its turn, however far beyond its `max_wait_ms` that is. When its client closes the connection, a held read loses its place, and one that the disk has is done for nobody.

**Wrong guess.** That one Fetch of many partitions outlasts the timeout by itself. A lone consumer got its first record after 0.3 s, and another partition's every 0.2 s.

**A cure, not built.** Answer with what there is at `max_wait_ms`, and let the session keep its place and the read's result for its next Fetch.

**Test.** `impatient_consumer_gets_nothing_from_a_slow_disk` is expected to fail.
