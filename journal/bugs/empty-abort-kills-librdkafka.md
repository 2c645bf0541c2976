# An abort is fatal to librdkafka if its AddPartitionsToTxn never reaches the coordinator, and its last transaction was committed

Status: not fixed

Fixed in part, and the rest is beyond any cure. A client's fault that Kafka shares, and `ea781db6` too. A refusal of a correct client, as in Kafka. [The new epoch after each abort](late-copies-far-apart-pass-for-a-repeat.md) had widened it, and that part is fixed. Found by a developer or a reviewer; which of them was not recorded.

**How it showed.** In the check from outside, 5 or 6 of 12 transactional producers died with `INVALID_TXN_STATE` after their requests had been held up. Nothing was lost, and nothing aborted was read.

**Cause.** librdkafka aborts without waiting for the answer to its AddPartitionsToTxn. If that request is lost, no transaction is open. After an earlier abort the EndTxn used to pass for a repeat. But each abort now begins a new epoch, which has no earlier outcome.

**Fix.** In five parts.

- An abort succeeds in an epoch that has had no transaction, unless the coordinator's log has skipped and may have lost one.
- It succeeds after a commit if an AddPartitionsToTxn or AddOffsetsToTxn has come since, even one that was refused. That shows that the producer had gone on.
- If none has come, and librdkafka's abort is on another connection than its commit, the abort may have overtaken that request. It is answered with `CONCURRENT_TRANSACTIONS`, and so retried, for at most the producer's transaction timeout.
- A broker that refuses such a request, behind an EndTxn that it has granted on the same connection, tells the present coordinator that the producer has gone on. It names the ended transaction, so a late word excuses no other.
  This was K31. Sixteen producers of librdkafka 2.16.1, which aborted every other transaction, died 50 times in 15 controlled restarts before, and never in 20 after.
- A producer that is idle while its coordinator restarts and returns stays connected to the interim one, on a connection that has carried no EndTxn. A tester found that, and Kafka 4.4 shares it.
  A broker now keeps the commits that a former shard had loaded, at about 50 bytes each. A request on a connection that was opened after that shard began follows them.
  Ten of ten such producers died before, and none after.

**Proof for the rest.** The request never arrives if it went to a coordinator that has since died. The coordinator then sees a commit, and an abort on a new connection. It sees the same when the abort is meant for the committed transaction.
That was run with librdkafka 2.16: the answer to its commit was lost, and the broker's name did not resolve for a moment. It told its application to abort, and sent the abort on a new connection. Success would have been a lie, since the records were committed.
What tells the two apart is whether the client has read the commit's answer and begun another transaction. Only its AddPartitionsToTxn shows that, since it sends no record before that is answered, and no living broker has seen it.
So every answer is the same in both histories. librdkafka reports success or a new epoch as a successful abort, which is the lie. A retriable error only postpones the choice, and any other is fatal or leads back to the same abort.
The application must create a new producer. Kafka 4.4 was asked, and answers such an abort with `INVALID_TXN_STATE` too.
So it remains if the coordinator is killed with that request unread, and below feature level 5.
librdkafka 2.17 repeats the request before it aborts: none of its producers died in 20 restarts without the fourth part.

**Cost.** Where the request never arrives and the coordinator has stayed, the fatal error comes one transaction timeout later than before.

**Tests.** `librdkafka_may_abort_a_transaction_of_which_its_new_epoch_has_heard_nothing`, `librdkafka_may_abort_a_transaction_whose_add_was_refused` and `librdkafka_may_abort_a_transaction_whose_add_its_abort_has_overtaken` fail without their parts of the fix.
Their controls are `librdkafka_is_never_told_that_it_has_aborted_what_it_committed` and `an_abort_is_refused_if_the_coordinator_may_have_lost_its_transactions_commit`.
The fourth has `librdkafka_may_abort_a_transaction_of_which_only_its_former_coordinator_has_heard`, and the control `a_late_add_at_its_former_coordinator_excuses_no_abort_of_what_was_committed_since`.
The fifth has `librdkafka_may_abort_a_transaction_of_which_only_an_interim_coordinator_has_heard`, and the control `a_late_add_at_an_interim_coordinator_excuses_no_abort_of_what_was_committed_since`.
`librdkafka_may_abort_a_transaction_of_which_nothing_was_heard_since_a_commit` is expected to fail.
In one run each of the workload that showed it, 6 of 12 producers died without the second and third parts, and one with them, when its coordinator moved.

**Review.** Of the first part only. The exception for a skipped log came from that review.

**Second review.** The second and third parts were read, and no fault was found. A request that shows that the producer has gone on has passed the guard against late calls. Had it not been refused, it would have opened a transaction whose abort succeeds.
So it gives no new way to report an abort for a committed transaction. Each commit and each change of coordinator clears that knowledge.
