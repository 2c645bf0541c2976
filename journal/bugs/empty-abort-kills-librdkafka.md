# An abort is fatal to librdkafka if its AddPartitionsToTxn never reaches the coordinator, and its last transaction was committed

A client's fault that Kafka shares. A refusal of a correct client, as in Kafka. [The new epoch after each abort](late-copies-far-apart-pass-for-a-repeat.md) had widened it, and that part is fixed. Found by a developer or a reviewer; which of them was not recorded.

**How it showed.** In the check from outside, 5 or 6 of 12 transactional producers died with `INVALID_TXN_STATE` after their requests had been held up. Nothing was lost, and nothing aborted was read.

**Cause.** librdkafka aborts without waiting for the answer to its AddPartitionsToTxn. If that request is lost, no transaction is open. After an earlier abort the EndTxn used to pass for a repeat. But each abort now begins a new epoch, which has no earlier outcome.

**Fix.** In three parts.

- An abort succeeds in an epoch that has had no transaction, unless the coordinator's log has skipped and may have lost one.
- It succeeds after a commit if an AddPartitionsToTxn or AddOffsetsToTxn has come since, even one that was refused. That shows that the producer had gone on.
- If none has come, and librdkafka's abort is on another connection than its commit, the abort may have overtaken that request. It is answered with `CONCURRENT_TRANSACTIONS`, and so retried, for at most the producer's transaction timeout.

**Why the rest is open.** The request never arrives if it went to a coordinator that has since died or moved. The coordinator then sees a commit, and an abort on a new connection. It sees the same when the abort is meant for the committed transaction.
That was run with librdkafka 2.16: the answer to its commit was lost, and the broker's name did not resolve for a moment. It told its application to abort, and sent the abort on a new connection. Success would have been a lie, since the records were committed.
The application must create a new producer. Kafka 4.4 was asked, and answers such an abort with `INVALID_TXN_STATE` too.
A controlled restart is enough. The stopping broker answers the request with `NOT_COORDINATOR`, and librdkafka takes half a second to find the next coordinator. If the application has aborted by then, the abort is all that it sends there.
Sixteen producers that aborted every other transaction died seven times in 20 restarts, each time in this way.
By reading, no retriable answer to the request keeps librdkafka from sending that abort. The former coordinator could tell its successor that the producer had gone on, which has not been tried. It would have to show that the request was not a late one.

**Cost.** Where the request never arrives and the coordinator has stayed, the fatal error comes one transaction timeout later than before.

**Tests.** `librdkafka_may_abort_a_transaction_of_which_its_new_epoch_has_heard_nothing`, `librdkafka_may_abort_a_transaction_whose_add_was_refused` and `librdkafka_may_abort_a_transaction_whose_add_its_abort_has_overtaken` fail without their parts of the fix.
Their controls are `librdkafka_is_never_told_that_it_has_aborted_what_it_committed` and `an_abort_is_refused_if_the_coordinator_may_have_lost_its_transactions_commit`.
`librdkafka_may_abort_a_transaction_of_which_nothing_was_heard_since_a_commit` is expected to fail.
In one run each of the workload that showed it, 6 of 12 producers died without the last two parts, and one with them, when its coordinator moved.

**Review.** Of the first part only. The exception for a skipped log came from that review.

**Second review.** The last two parts were read, and no fault was found. A request that shows that the producer has gone on has passed the guard against late calls. Had it not been refused, it would have opened a transaction whose abort succeeds.
So it gives no new way to report an abort for a committed transaction. Each commit and each change of coordinator clears that knowledge.
