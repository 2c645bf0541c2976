# A transaction of which a batch was given up is shown if it was still open, or if lost headers leave doubt

Open. A wrong answer. What [hiding torn transactions](given-up-batch-tears-a-transaction.md) has left within their partition.

**How it shows.** An operator gives up a batch of a transaction that is open, and its producer then commits. Or the header of a committed transaction's last batch is lost with it.
A `read_committed` consumer gets the transaction's other records. `hawser elect-unclean` warns of this, but does not name the transaction.

**Cause.** A transaction is hidden only if the log has its commit marker, and proves the loss: by the batch's header, or by a sequence that skips as many records as there are offsets without a header.
A marker has no sequence number, so a lost last batch looks like another producer's lost batch within a whole transaction.

**Fix.** Hiding these too was built, and undone, since it hid acknowledged records of whole transactions. The headers cannot tell the two apart where the last batch is lost.
For an open transaction there is a fix left to try: the coordinator could refuse the commit, as it does after a log was cut short.

**Tests.** `a_transaction_that_is_torn_while_it_is_open_does_not_commit_the_rest` and `a_transaction_whose_last_batch_is_lost_with_its_header_is_hidden` are expected to fail.
