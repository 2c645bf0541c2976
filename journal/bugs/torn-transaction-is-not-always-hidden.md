# A transaction of which a batch was given up is shown if it was still open, or if lost headers leave doubt

Open. A wrong answer. What [hiding torn transactions](given-up-batch-tears-a-transaction.md) has left within their partition. Found by a developer or a reviewer; which of them was not recorded.

**How it shows.** An operator gives up a batch of a transaction that is open, and its producer then commits. Or the header of a committed transaction's batch is lost with it.
A `read_committed` consumer gets the transaction's other records. `hawser elect-unclean` warns of this, and [names the transaction](unclean-election-names-only-hidden-transactions.md) if the lost batch still has its header.

**Cause.** A transaction is hidden only if the log has its commit marker, and the header of the lost batch. Even then it is not if it may be whole, or be two: if its sequence is out of turn,
or if a lost header or a gap that a follower can still fill lies among its batches.

**Fix.** Hiding these too was built, and undone, since it hid acknowledged records of whole transactions. A marker has no sequence number, so a lost last batch looks like another producer's lost batch within a whole transaction.
A sequence that skips was tried as proof of the others, and is none: a client may skip that of a refused batch.

*For an open transaction, the coordinator refuses the commit.* That was built: the coordinator noted how many offsets a partition had given up when it was added, and refused a commit if there were more.
The first test below then passed. It was dropped, since every transaction that was open in the partition had to abort, even one that had lost nothing, and `a_transaction_that_sends_its_lost_batch_again_and_commits_is_shown` no longer held.
Nor did it stop a commit that was decided before the coordinator had heard of the election.

Refusing only the transactions that the search names would still abort one that sends its batch again. Only the leader could tell, so the coordinator would have to ask it before such a commit,
and the leader would have to remember the lost batch's sequence after it has emptied the gap. That is untried.

*For a lost header, the marker says what its transaction wrote.* This is untried too. The leader counts each open transaction's records and its first offset, and puts both into the marker. The search hides a transaction that has fewer.
That changes the formats of markers and of the producer state, and helps only data written later. A batch that is sent again must count once, and a rebuilt producer state, retention and compaction must make the count unknown. A wrong count hides a whole transaction.

**Tests.** `a_transaction_that_is_torn_while_it_is_open_does_not_commit_the_rest` and `a_transaction_whose_batch_is_lost_with_its_header_is_hidden` are expected to fail.

**Review.** The lost headers of a first and a middle batch were moved from a passing story into the second test. That weakens no promise: before hiding was built, the rest of every torn transaction was shown, and none was named without its header.
The test stops at its first case, so the other two run only once that passes.
