# After a skip that lost records, a transaction can take the next one's outcome

Open. A wrong answer. Named by the author of the skip, and reproduced by a reviewer.

**How it showed.** In two stories, a partition's lone survivor leads from an older disk after a blackout. If it has lost an abort marker, the producer's next commit also commits the aborted records.
If it belongs to `__transaction_state` and has lost the record of an open transaction, the next instance of that producer commits that transaction with its own.
From the code: a partition that has lost a marker also holds up its readers until the producer's next transaction there, or until an operator aborts.

**Cause.** An unclean election aborts what is open, and gives the transactional ids new producer ids. A skip does neither, since the leader does not know whether it lost anything.

**Fix.** None yet. Treating every skip as a loss would hide committed records, and stop running producers, without an operator's consent and mostly for nothing.
Instead the leader could ask the coordinator about each transaction that is open at the skip, and have the marker sent again. That needs a new message, and the outcomes of earlier transactions.

**Cost.** None.

**Tests.** `the_next_transaction_does_not_decide_one_whose_marker_was_skipped` and `the_next_transaction_does_not_decide_one_whose_coordinator_skipped_its_record` are expected to fail.
