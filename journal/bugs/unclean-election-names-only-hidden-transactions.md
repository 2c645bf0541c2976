# `hawser elect-unclean` named only the torn transactions that it hid

Status: fixed, other

Fixed. A misleading answer. Found by a review of [the hiding of torn transactions](given-up-batch-tears-a-transaction.md).

**How it showed.** An operator gave up a batch of a transaction that was open, or that may have been whole. The rest [was shown](torn-transaction-is-not-always-hidden.md), and the command did not say whose it was.
So the application's owner could not make up for it. Before hiding was built, the command had named such a producer.

**Cause.** One list served both for hiding and for naming, and it was narrowed to what is certainly torn and committed.

**Fix.** A replica reports the other transactions that have a batch's header in a gap in a list of their own, which the command only names. It also names one that is not hidden because it lies across a gap that may still be filled.

**Cost.** The heartbeats have a new field at feature level 3, with at most 1,000 transactions of a replica. As before, [a compacted topic](torn-transaction-shows-in-other-partitions.md) is not searched, and has only the general warning.

**Tests.** `the_operator_is_told_of_an_open_transaction_that_loses_a_batch` and `the_operator_is_told_of_a_transaction_that_loses_a_batch_and_may_be_whole` fail without the fix.

**Review.** On real processes the command named an open transaction that lost a batch, also behind 6,000 other gaps. One that may be whole was checked only by reading.
