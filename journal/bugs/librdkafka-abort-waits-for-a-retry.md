# librdkafka's abort waits for a retry that it never sends

Status: not fixed

A fault of the client. Found by a tester of the clients.

**How it showed.** While partitions moved, 9 of 20 producers of librdkafka 2.16.1 stayed in `abort_transaction` for over 45 s.

**Cause.** Its debug log shows that it empties its queues once, and then waits for the batches in flight. One of them is refused with `NOT_LEADER_OR_FOLLOWER`, and is queued
for the new leader. But nothing is sent during an abort, so the batch stays there until it times out. By then the transaction has timed out too, and the producer is fenced.

With a batch held up at a former leader, the abort took the whole transaction timeout of 20 s and ended in that fatal error, both with Hawser and with Kafka 4.4.

**Why no broker can cure it.** The refusal is sent before any broker has heard of the abort, and a commit needs it to be retriable. Hawser may be more exposed than Kafka, since it moves
partitions by itself, and [may refuse a first write once](../late-requests.md) after a change of leader.

**Seen again,** once in 25 faults, among three producers that abort without a flush. Three seconds after a broker's restart, the log has `Purging and flushing 6 outstanding message(s) prior to abort`, and 1 ms later `drain before retrying` for two partitions.
Then it has nothing for 60 s, until the messages time out, and the EndTxn is refused as fenced.
Untried: to answer such an abort of a transaction that has timed out with the error that makes librdkafka take a new epoch. That would spare it the fatal error, though not the wait.

**What an application can do.** Flush before aborting, or give `abort_transaction` a timeout and repeat it while its error is retriable. In the same case the first took 0.5 s, and the second its one timeout of 2 s.
The next transaction was committed after each.
