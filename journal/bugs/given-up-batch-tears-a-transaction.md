# A reader sees the rest of a committed transaction of which a batch was given up

Open. A wrong answer. What is left of the review's K9.

**How it shows.** Two disks are lost, and a batch of a committed transaction is damaged in more than one bit on the third. Once an operator has given it up,
a `read_committed` consumer gets the transaction's other records. One flipped bit no longer does this, since it is corrected.

**Cause.** Readers pass over a range that was given up, and nothing records which transaction it belonged to.

**Fix.** No broker can make such a transaction whole or absent. The lost batch is on no disk, so it cannot be whole. Its other records were committed and may have been read, here and in other partitions, so it cannot be absent.
What could be built, and has not been, is to hide the rest from later readers of this partition. The survivor would read its headers back before the election, and report the producer and the first and last offset of each transaction that
has a batch in a gap. The write-off would keep those, and `read_committed` fetches would leave the batches out.
That withholds intact, acknowledged records, which `a_corrupt_batch_at_any_position_costs_only_itself` demands, so the operator should be the one to choose.
It would also leave the transaction torn for every reader of its other partitions.

`hawser elect-unclean` now says, also before `--accept-loss`, that readers are still shown the rest of such a transaction. It names the producer id and the offset of up to 20 corrupt batches for each replica, if their headers survive
and their transactions did not abort, so that the application's owner can make up for them. It cannot name a batch that the replica never had, nor any below feature level 3. That is a warning, and no cure.

**Tests.** `given_up_batch_tears_a_transaction` is expected to fail. `a_corrupt_batch_at_any_position_costs_only_itself` and its neighbours check that exactly the torn transactions are named.

**Review.** The naming of torn transactions was read, and no fault found. Only the warning uses it, and the stories of the last replica only gained a check.
