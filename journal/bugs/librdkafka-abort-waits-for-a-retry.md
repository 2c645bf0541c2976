# librdkafka's abort waits for a retry that it never sends

Status: not fixed

A fault of the client. Found by a tester of the clients.

**How it showed.** While partitions moved, 9 of 20 producers of librdkafka 2.16.1 stayed in `abort_transaction` for over 45 s.

**Cause.** Its debug log shows that it empties its queues once, and then waits for the batches in flight. One of them is refused with `NOT_LEADER_OR_FOLLOWER`, and is queued
for the new leader. But nothing is sent during an abort, so the batch stays there until it times out. By then the transaction has timed out too, and the producer is fenced.

With a batch held up at a former leader, the abort took the whole transaction timeout of 20 s and ended in that fatal error, both with Hawser and with Kafka 4.4.

**Why no broker can cure it.** The refusal is sent before any broker has heard of the abort, and a commit needs it to be retriable. Hawser may be more exposed than Kafka, since it moves
partitions by itself, and [may refuse a first write once](../late-requests.md) after a change of leader.

**What an application can do.** Flush before aborting, or give `abort_transaction` a timeout and repeat it while its error is retriable. In the same case the first took 0.5 s, and the second its one timeout of 2 s.
The next transaction was committed after each.
