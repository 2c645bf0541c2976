# When all disks were full, the moves to one added broker never ended

Status: fixed, other

Fixed. A stop. Found by a tester of the core.

**How it showed.** The disks of all three brokers were full, and one broker was added, as `hawser status` advised. It got a copy of every partition. Then every move stalled, no old copy was deleted,
and all writes were refused. Two added brokers [were enough](full-disks-keep-added-brokers-out.md).

**Cause.** A move ended only with min ISR in sync among the replicas that stay. A replica on a full disk is outside the ISR, and only the end of some move could free its disk.

**Fix.** Enough holders must stay, and as before the ISR must not shrink. If too few of them are in sync, the leader ends the move only once each of the others has answered it anew, from a full disk,
that it has every committed record and no gap (`replication/src/leader/isr.rs`). The controller checks again that they run. So no replica is [dropped on a guess](move-drops-last-intact-replica.md).

The disk that fills first has often been released, so its replica is no holder. A move that kept it and took a holder would lower the number of holders, and must wait. Full disks are now relieved of that replica first (`controller/src/state_machine/relief.rs`).

**Cost.** None. A partition still takes writes only once min ISR of its brokers have space, so a disk that is added to one of three full brokers frees that broker alone.

**Tests.** `a_move_off_a_full_disk_ends_although_the_disks_that_it_keeps_are_full_too` and `of_three_full_disks_the_one_whose_replica_is_behind_is_relieved_first` fail without the fix.
`a_move_does_not_count_on_a_holder_on_a_full_disk_that_has_not_answered` guards the proof, and the model check ends moves by the same rule.

**Review.** On real processes the first case now heals, and so does a disk added to each broker. In 26 runs the holders that a move keeps were killed, paused, hung or emptied around its end, with two disks lost in all, and no record was lost. Two stops were found. While one replica was behind on a full disk, the others were not moved even to a new disk of their own broker, which they had been before the fix. And in half the runs [no move ended if the disks that it kept had no byte left](move-waits-behind-a-batch-that-does-not-fit.md). The model check allows more ends than a leader proposes and checks the same invariants, and no assertion of the controller's stories changed, so both are as strict.
