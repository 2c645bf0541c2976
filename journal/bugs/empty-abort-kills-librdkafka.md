# An abort after a lost AddPartitionsToTxn was fatal to librdkafka

Fixed. A refusal of a correct client. It came with [the new epoch after each abort](late-copies-far-apart-pass-for-a-repeat.md), and was never released.

**How it showed.** In the check from outside, 5 of 12 transactional producers died with `INVALID_TXN_STATE` after their requests had been held up. Nothing was lost, and nothing aborted was read.

**Cause.** If its AddPartitionsToTxn is lost and its application aborts, librdkafka sends only the EndTxn. After an earlier abort that used to pass for a repeat. But each abort now begins a new epoch, which has no earlier outcome.

**Fix.** An abort succeeds in an epoch that has had no transaction. After a commit it is still refused, as by Kafka, since it may be meant for the transaction that was committed. That is fatal to librdkafka.

**Cost.** Kafka refuses the first case too, so the answers differ there.

**Tests.** `librdkafka_may_abort_a_transaction_of_which_its_new_epoch_has_heard_nothing` failed before the fix. The script that showed it with the stock client now passes.
