# An abort after a lost AddPartitionsToTxn is fatal to librdkafka, if its last transaction was committed

Open. A refusal of a correct client. [The new epoch after each abort](late-copies-far-apart-pass-for-a-repeat.md) had widened it, and that part is fixed.

**How it showed.** In the check from outside, 5 or 6 of 12 transactional producers died with `INVALID_TXN_STATE` after their requests had been held up. Nothing was lost, and nothing aborted was read.

**Cause.** If its AddPartitionsToTxn is lost and its application aborts, librdkafka sends only the EndTxn, and no transaction is open. After an earlier abort that used to pass for a repeat. But each abort now begins a new epoch, which has no earlier outcome.

**Fix.** In part. An abort succeeds in an epoch that has had no transaction, unless the coordinator's log has skipped and may have lost one.
After a commit it is still refused, as by Kafka, since it may be meant for the transaction that was committed. The application must then create a new producer. No cure for that has been tried.

**Cost.** None.

**Tests.** `librdkafka_may_abort_a_transaction_of_which_its_new_epoch_has_heard_nothing` failed before the fix. `librdkafka_may_abort_a_transaction_of_which_nothing_was_heard_since_a_commit` is expected to fail.

**Review.** In the same workload 4 of 12 producers still died, each after a commit. The exception for a skipped log came from this review, by reading, and has no test.
