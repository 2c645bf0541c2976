# Java's producer can commit before it has sent its last records

Status: not fixed

A fault of the client, 4.4.0. Found by `aborts java` on `2f2c448f`.

**How it showed.** At a load average of about 300, with no fault injected, two of six producers died within 160 s. Each logged only
"Aborting producer batches due to fatal error", with an `InvalidTxnStateException`. That run's records were not checked.

**Cause.** The client's network thread asks whether any batch is incomplete, and only then takes the lock under which it picks the next
transactional request (`Sender.java`, line 473). If the application calls both `send` and `commitTransaction` in between, the answer is stale,
and EndTxn goes out ahead of those records.

The failed run has no trace of its requests, but its log fits nothing else in the client's source. Under transactions v2 this error is fatal
only in the answer to EndTxn, and that line is logged only if a batch is incomplete, which none should be once EndTxn has been sent.

**Reproduction.** By reflection, the stock producer was given an `IncompleteBatches` whose `isEmpty` sleeps once, for 1.5 s, between finding its answer
and returning it to that line. Meanwhile the application sent B and committed. Each case ran once against one node of each broker.

| Case | With Hawser, and with Kafka 4.4.0 |
|---|---|
| B is the transaction's first record | The same log line and fatal error. Readers get nothing of the transaction. |
| A had been acknowledged in it | **The commit succeeds, and the transaction is torn.** A is committed. B is sent and acknowledged in the next transaction, and is lost to readers when that aborts. |
| Either, with `flush()` before the commit | The transaction is committed whole. |

**Trace.** [An unchanged client](../results/CommitRace.java) dies in the same way if it runs interpreted on one core, and begins each transaction at a random moment.
[Its requests](../results/commit-race.txt) show two EndTxn with no Produce between them. That took about 13,000 commits with Hawser, and 26,000 with Kafka.
A first try, with compiled code and no random wait, made 190,000 commits without it.

**Why no broker can cure it.** EndTxn does not say what the transaction wrote, and B comes under the next epoch like any record of the next transaction.
To accept the empty commit of the first case would turn its error into the silent loss of the second.

**What an application can do.** Call `flush()` before `commitTransaction()`. By the source, a `sendOffsetsToTransaction` after the last `send` does as well, since it waits for the network thread.

**Not known.** Which other versions have the race, what it does under transactions v1, and how often it strikes on a machine that is not overloaded.
A torn transaction was seen only with the forced pause. No test covers this. `aborts java` died of it again at a load average of 117, so the tests' `Client.java` now flushes before a commit.
