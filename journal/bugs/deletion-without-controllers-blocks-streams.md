# With all controllers down, a rebalance of Kafka Streams takes over a minute

Open. A stall. Found by the tester of clients, on `f8a60b92`.

**How it shows.** A partition's output stops for 67 to 77 s, and on Kafka for 6 s.

**Cause.** Streams purges its repartition topics every 30 s. DeleteRecords waits for a controller for its whole timeout, and the assignor's requests wait behind it on the same connection.

**Untried.** Answer with `REQUEST_TIMED_OUT` after a few seconds without any controller.

**Test.** [`deletion_without_controllers_blocks_a_connection`](../../testing/known-bugs/scripts/deletion_without_controllers_blocks_a_connection.py) is expected to fail.
