# After a skip that lost records, a transaction could take the next one's outcome

Status: fixed, wrong answer

Fixed. A wrong answer. Named by the author of the skip, and reproduced by a reviewer.

**How it showed.** In two stories, a partition's lone survivor led from an older disk after a blackout. If it had lost an abort marker, the producer's next commit also committed the aborted records.
If it belonged to `__transaction_state` and had lost the record of an open transaction, the next instance of that producer committed that transaction with its own.

**Cause.** A marker ends whatever its producer has open, and nothing showed a partition that it had missed one. A leader that skips does not know whether it lost anything.

**Fix.** [Each transaction names the marker that it follows](../transaction-markers.md#markers-that-a-partition-has-lost), and a partition that lacks that one appends it first, with its true outcome.
A leader also asks for the last markers of the transactions that were open at its skip, so readers do not wait for an idle producer.
A coordinator whose own log has skipped offsets has the next transaction follow an abort marker in every partition. A skip that lost nothing hides no committed record.

**Cost.** Each record in `__transaction_state` lists the last marker of the latest transaction's partitions and of up to 32 more, at about 40 bytes each. It needs feature level 3.
After a skip in a coordinator's log, each of its ids appends one extra marker to each partition that it goes on to use. An abort under transactions v1 is answered only once its markers are committed,
or after 2 s, so that a coordinator which loses it cannot take the next transaction for the same one.

We first aborted a v1 transaction that added a partition after its coordinator's skip. The simulator showed that this fenced producers although nothing had been lost.

What was lost stays lost. A transaction counts as aborted where a later abort was lost with its marker, or where its coordinator has forgotten it, though it may have committed elsewhere.
Partitions beyond those 32 had [a fix of their own](lost-marker-of-a-forgotten-partition.md).

**Tests.** `the_next_transaction_does_not_decide_one_whose_marker_was_skipped` and `the_next_transaction_does_not_decide_one_whose_coordinator_skipped_its_record` failed before the fix, and now also check each outcome.
The other stories in `skipped_transactions.rs` came with the fix. `a_skip_that_lost_no_marker_ends_no_transaction` is their control.

**Review.** The fix failed for a producer that had come back from the partition's archive with the open transaction. An unread page passed for proof that no marker was lost, and the producer's last marker was looked for only in memory.
So a committed transaction was aborted, by the next one's marker or by the search for orphans. The leader now reads the page first, and refuses the write with a retriable error meanwhile.
`the_next_transaction_does_not_decide_one_whose_producer_had_been_archived` and `a_skipped_commit_is_sent_again_though_its_idle_producer_had_been_archived` failed before that.
Stories with a new epoch and with three skips in a row passed at once.
