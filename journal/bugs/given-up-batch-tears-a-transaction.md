# A reader saw the rest of a committed transaction of which a batch was given up

Fixed, within the partition. A wrong answer. What was left of the review's K9. [Its other partitions](torn-transaction-shows-in-other-partitions.md) are an open bug.

**How it showed.** Two disks were lost, and a batch of a committed transaction was damaged in more than one bit on the third. Once an operator had given it up,
a `read_committed` consumer got the transaction's other records.

**Cause.** Readers pass over a range that was given up, and nothing recorded which transaction it belonged to.

**Fix.** Before an unclean election, the replica reads its headers back and reports each transaction that may have a batch in a gap (`replication/log/torn.rs`). `hawser elect-unclean` names them, also before `--accept-loss`,
and the write-off keeps them. A `read_committed` fetch gets empty batches in their place. Nothing is deleted, so `read_uncommitted` still reads them. One that is still open is given an abort marker in this partition when it ends.

**Cost.** The metadata and the heartbeats have a new field at feature level 3, and nothing is hidden below that. An unclean election of a replica with gaps waits for a read of its log, and for a second if the first finds more corruption.

Where a batch's header is lost too, a transaction that was open there is hidden unless its next batch has the sequence number that was due. So is a producer's first transaction after that place, if its sequence has skipped.
These may have been whole, and are then shown only in their other partitions. A producer whose open transaction is hidden is not told so, even if it has sent the lost batch again.

Only the first 1,000 of a replica are hidden. None is in a topic that has been compacted, since a hidden record would still replace its key's earlier value.

**Tests.** The stories in `torn_transactions.rs` fail without the fix. `a_corrupt_batch_at_any_position_costs_only_itself` and its neighbours used to demand that the rest is shown. They now demand that exactly the torn transactions are named,
that those are hidden and still stored, and that all else is shown. `a_corrupt_batch_found_at_a_restart_costs_only_its_transaction` has seven stock consumers read past a hidden batch. The script that first showed the bug passes, and has been removed.
