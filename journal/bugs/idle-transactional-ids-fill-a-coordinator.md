# Flink's exactly-once sink filled the transaction coordinators within days

Status: fixed, other

Fixed. An outage in plain use, which lost nothing. Found by the tester of clients, on `f8a60b92`.

**How it showed.** Flink takes a new transactional id for each checkpoint of each subtask, and ids are kept for a week. One coordinator was full at 256,376, so seven ids a second filled all 16. New ids then got
`POLICY_VIOLATION`, which is fatal. Kafka took 302,799 ids in one partition.

**Cause.** An idle id was charged 512 bytes of `broker.coordinator.memory_bytes` until it expired, and about as much toward the size of a listing.

**Fix.** Once a coordinator's ids take 32 MiB, those that have long been idle become *dormant*: they are kept in compressed pages, and charged what those take. A call wakes one. They are listed, described, fenced by a loss and expired like the others.

Rejected:

- Expiring ids early. A producer that is only slow would lose its id, and a restored Flink job its commit.
- Keeping them on disk. Each new id, listing and expiry would wait for reads, and an index in memory would still take half as much.

**Result.** One coordinator took 3,437,707 ids with names like Flink's, none of which had a transaction, and its broker held 298 MB. That is about 90 new ids a second for a cluster.

**Cost.** Memory is still finite, as Kafka's heap is, and only the log says when it is full. That coordinator took 28 s to load, in a development build on a busy machine. A listing of over 512 MiB is refused, and needs a filter. A dormant id's old connections are treated as after a change of coordinator, [but for that of its last EndTxn](dormant-id-fails-a-send-of-kafkajs.md).

**Tests.** The stories in `crates/coordinator/tests/stories/dormant.rs`, and [`idle_transactional_ids_fill_a_coordinator`](../../testing/known-bugs/scripts/idle_transactional_ids_fill_a_coordinator.py).
