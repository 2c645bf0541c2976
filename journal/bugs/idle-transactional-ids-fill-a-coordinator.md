# Flink's exactly-once sink fills the transaction coordinators within days

Open. An outage in plain use, which loses nothing. Found by the tester of clients, on `f8a60b92`.

**How it shows.** Flink takes a new transactional id for each checkpoint of each subtask, and ids are kept for a week. One coordinator is full at 256,376, so seven ids a second fill all 16. New ids then get
`POLICY_VIOLATION`, which is fatal, and the status says Healthy. Kafka took 302,799 ids in one partition.

**Cause.** An idle id is charged 512 bytes of `broker.coordinator.memory_bytes` until it expires.

**Untried.** Keep idle ids on disk, as the archive does producers. To expire them early would break the promise that nothing expires early.

**Test.** [`idle_transactional_ids_fill_a_coordinator`](../../testing/known-bugs/scripts/idle_transactional_ids_fill_a_coordinator.py) is expected to fail.
