# librdkafka's abort waits for a retry that it never sends

Status: not fixed

The wait is a fault of the client, which no broker can cure. The fatal error that followed it is fixed. Found by a tester of the clients.

**How it showed.** While partitions moved, 9 of 20 producers of librdkafka 2.16.1 stayed in `abort_transaction` for over 45 s.

**Cause.** Its debug log shows that it empties its queues once, and then waits for the batches in flight. One of them is refused with `NOT_LEADER_OR_FOLLOWER`, and is queued
for the new leader. But nothing is sent during an abort, so the batch stays there until it times out. By then the transaction has timed out too, and the producer is fenced.

With a batch held up at a former leader, the abort took the whole transaction timeout of 20 s and ended in that fatal error, both with Hawser and with Kafka 4.4.

**Why no broker can cure it.** The refusal is sent before any broker has heard of the abort, and a commit needs it to be retriable. Hawser may be more exposed than Kafka, since it moves
partitions by itself, and [may refuse a first write once](../late-requests.md) after a change of leader.

**Seen again,** once in 25 faults, among three producers that abort without a flush. Three seconds after a broker's restart, the log has `Purging and flushing 6 outstanding message(s) prior to abort`, and 1 ms later `drain before retrying` for two partitions.
Then it has nothing for 60 s, until the messages time out, and the EndTxn is refused as fenced.

**Fix, of the fatal error.** The coordinator has aborted that transaction for its timeout, and knows that no other producer has taken the id since. So it grants the abort of librdkafka 2, which gets the error that makes it claim the new epoch, as after any abort.
A commit is still fenced. So is any other client of transactions v1, which would go on in its old epoch.
A producer of librdkafka 2.16 that aborted after its timeout died with Kafka 4.4, `ea781db6` and `6abfa754`. It now commits its next transaction.

**Test.** `librdkafka_may_abort_a_transaction_that_has_timed_out_unless_another_has_replaced_it`.

**What an application can do.** Flush before aborting, or give `abort_transaction` a timeout and repeat it while its error is retriable. In the same case the first took 0.5 s, and the second its one timeout of 2 s.
The next transaction was committed after each.
