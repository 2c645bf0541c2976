# A transaction of which a batch was given up was shown if its commit had no marker yet, or if lost headers left doubt

Status: fixed, wrong answer

Fixed. A wrong answer. What [hiding torn transactions](given-up-batch-tears-a-transaction.md) has left within their partition. Found by a developer or a reviewer; which of them was not recorded.

**How it showed.** An operator gives up a batch of a transaction whose commit is decided, or is decided before its coordinator hears of the election, and whose marker is not in the log yet. Or the header of a committed transaction's batch is lost with it.
A `read_committed` consumer gets the transaction's other records. `hawser elect-unclean` warns of this, and [names the transaction](unclean-election-names-only-hidden-transactions.md) if the lost batch still has its header.

**Cause.** A transaction is hidden only if the log has its commit marker, and the header of the lost batch. Even then it is not if it may be whole, or be two: if its sequence is out of turn,
or if a lost header or a gap that a follower can still fill lies among its batches.

**Fix.** A transaction that is open across the gap, or that the headers can prove neither torn nor whole, is [left to the operator](../transactions-in-doubt.md), and consumers wait at it.

**Tests.** `a_transaction_that_is_torn_between_its_commit_and_its_marker_is_hidden` and `a_transaction_whose_batch_is_lost_with_its_header_is_hidden` were expected failures.

**Earlier attempts,** which that has replaced. Hiding these too was built, and undone, since it hid acknowledged records of whole transactions. A marker has no sequence number, so a lost last batch looks like another producer's lost batch within a whole transaction.
A sequence that skips was tried as proof of the others, and is none: a client may skip that of a refused batch.

*For an open transaction, the coordinator refuses the commit.* It notes how many offsets a partition has given up when it is added. If that has changed at the commit, it aborts the transaction as a timeout would.
That needs no header, and holds in all the transaction's partitions. It was once dropped for its cost, and is now kept.

It cannot stop a commit that is already decided. Hiding a transaction that has no marker is what was undone above: it may yet send its batch again, and be whole.

*For a lost header, the marker says what its transaction wrote.* This is untried too. The leader counts each open transaction's records and its first offset, and puts both into the marker. The search hides a transaction that has fewer.
That changes the formats of markers and of the producer state, and helps only data written later. A batch that is sent again must count once, and a rebuilt producer state, retention and compaction must make the count unknown. A wrong count hides a whole transaction.
