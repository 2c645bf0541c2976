# A transaction of which a batch was given up is shown if it was still open, or if lost headers leave doubt

Open. A wrong answer. What [hiding torn transactions](given-up-batch-tears-a-transaction.md) has left within their partition.

**How it shows.** An operator gives up a batch of a transaction that is open, and its producer then commits. Or the header of a committed transaction's batch is lost with it.
A `read_committed` consumer gets the transaction's other records. `hawser elect-unclean` warns of this, but does not name the transaction.

**Cause.** A transaction is hidden only if the log has its commit marker, and the header of the lost batch. Even then it is not if it may be whole, or be two: if its sequence is out of turn,
or if a lost header or a gap that a follower can still fill lies among its batches. Nor is it if it reaches beyond the 1,000th gap of a leader.

**Fix.** Hiding these too was built, and undone, since it hid acknowledged records of whole transactions. A marker has no sequence number, so a lost last batch looks like another producer's lost batch within a whole transaction.
A sequence that skips was tried as proof of the others, and is none: a client may skip that of a refused batch. Two fixes are left to try.

*For an open transaction, the coordinator refuses the commit,* as it does after a log was cut short.

1. `WriteOff` gains the number of the latest election that gave up a gap. It cannot reuse `truncation`, which makes the leader abort what is open.
2. The coordinator notes that number when a partition is added, beside `earlier_truncations`, and `may_have_lost_writes` compares both. The transaction then aborts in all its partitions, with its offsets, and the producer is told.

It needs no header, and hides nothing that was acknowledged as committed. What could go wrong:

- Every transaction that is open in the partition aborts, even a whole one that has sent its batch again. Some clients treat that as fatal.
- A commit that is decided before the coordinator has the new metadata still stands, and its marker may come after the replica's search. To close that, the election must have two steps: stop new commits, wait for the decided markers, and only then search and give up.
  The wait must not depend on a coordinator that is offline too, and a partition without a leader takes no markers.
- The coordinator's record gains a field. A transaction that was recorded without it must not be taken for torn.

*For a lost header, the marker says what its transaction wrote.* The leader counts each open transaction's records and its first offset, and puts both into the marker. The search hides a transaction that has fewer.
That changes the formats of markers and of the producer state, and helps only data written later. A batch that is sent again must count once, and a rebuilt producer state, retention and compaction must make the count unknown. A wrong count hides a whole transaction.

**Tests.** `a_transaction_that_is_torn_while_it_is_open_does_not_commit_the_rest` and `a_transaction_whose_batch_is_lost_with_its_header_is_hidden` are expected to fail.

**Review.** The lost headers of a first and a middle batch were moved from a passing story into the second test. That weakens no promise: before hiding was built, the rest of every torn transaction was shown, and none was named without its header.
The test stops at its first case, so the other two run only once that passes.
