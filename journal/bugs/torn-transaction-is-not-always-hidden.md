# A transaction of which a batch was given up is shown if its commit had no marker yet, or if lost headers leave doubt

Open, but fixed for a transaction that has yet to ask for its commit. A wrong answer. What [hiding torn transactions](given-up-batch-tears-a-transaction.md) has left within their partition. Found by a developer or a reviewer; which of them was not recorded.

**How it shows.** An operator gives up a batch of a transaction whose commit is decided, or is decided before its coordinator hears of the election, and whose marker is not in the log yet. Or the header of a committed transaction's batch is lost with it.
A `read_committed` consumer gets the transaction's other records. `hawser elect-unclean` warns of this, and [names the transaction](unclean-election-names-only-hidden-transactions.md) if the lost batch still has its header.

**Cause.** A transaction is hidden only if the log has its commit marker, and the header of the lost batch. Even then it is not if it may be whole, or be two: if its sequence is out of turn,
or if a lost header or a gap that a follower can still fill lies among its batches.

**Fix.** Hiding these too was built, and undone, since it hid acknowledged records of whole transactions. A marker has no sequence number, so a lost last batch looks like another producer's lost batch within a whole transaction.
A sequence that skips was tried as proof of the others, and is none: a client may skip that of a refused batch.

*For an open transaction, the coordinator refuses the commit.* It notes how many offsets a partition has given up when it is added. If that has changed at the commit, it aborts the transaction as a timeout would.
That needs no header, and holds in all the transaction's partitions. It was once dropped for its cost, and is now kept.

It cannot stop a commit that is already decided. Hiding a transaction that has no marker is what was undone above: it may yet send its batch again, and be whole.

*For a lost header, the marker says what its transaction wrote.* This is untried too. The leader counts each open transaction's records and its first offset, and puts both into the marker. The search hides a transaction that has fewer.
That changes the formats of markers and of the producer state, and helps only data written later. A batch that is sent again must count once, and a rebuilt producer state, retention and compaction must make the count unknown. A wrong count hides a whole transaction.

**Cost.** Every transaction that is open in a partition when a gap is given up there is aborted, even one that has lost nothing or has sent its batch again. The record of a transactional id has a new field at feature level 3,
and nothing is refused below that. A transaction that is open while the level is raised is aborted too, if one of its partitions had given up a gap before.

**Tests.** `a_transaction_that_is_torn_while_it_is_open_does_not_commit_the_rest` was an expected failure until the coordinator refused. It now has both protocols, a lost header, and the next transaction across a change of coordinator.
`a_transaction_that_sends_its_lost_batch_again_is_refused_its_commit_and_not_shown` replaces a story that demanded that commit. Three stories of a batch that is sent again now decide their commit before the election, and demand what they did.
`a_transaction_that_is_torn_between_its_commit_and_its_marker_is_hidden` and `a_transaction_whose_batch_is_lost_with_its_header_is_hidden` are expected to fail.

**Review.** The lost headers of a first and a middle batch were moved from a passing story into the last test. That weakens no promise: before hiding was built, the rest of every torn transaction was shown, and none was named without its header.
The test stops at its first case, so the other two run only once that passes.

The refusal was tried on real processes, with Java 3.9 and 4.4 and librdkafka. Before it, each committed a transaction that had lost a batch. Now each is fenced, and nothing of that transaction is shown in any partition.
That held with a lost header, a second gap, a restart of the coordinators, two lost disks and a rise from level 2. A transaction that joined the partition after the election committed, and so did each producer's next one.
By reading, the three changed stories assert what they did, and the one that was replaced demands its new outcome as exactly. The open cases were not run.
