# A lower replication factor dropped the replica from which a corrupt batch was being repaired

Status: fixed, lost data

Fixed. Lost data. Found by a reader who had seen no reports.

**How it showed.** One of two replicas had a corrupt batch, and had asked the other for it. An operator reassigned the partition to the first alone. The move ended at once,
the intact replica was deleted, and every fetch of that offset failed from then on.

**Cause.** A replica stays in the ISR while it repairs a gap. The leader ended a move once its in-sync followers had answered, whatever they lacked.

**Fix.** The leader ends a move that drops a replica only while an in-sync replica that stays has no gap (`replication/leader/isr.rs`).

**Cost.** Such a move waits for the repair, or for an operator to give up a batch that no replica has. Corruption that nobody has found yet holds up nothing. Nor does a leader of the previous release wait.

**Test.** `a_lower_replication_factor_drops_no_replica_that_another_is_being_repaired_from` failed before the fix.

**Review.** With the batch corrupt in both replicas the move waited, and ended after the unclean election. No endless wait was found:
a new replica had to be complete to join the ISR anyway, and replicas with different gaps repair one another.
