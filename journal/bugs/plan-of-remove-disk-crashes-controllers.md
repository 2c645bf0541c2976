# `hawser remove-disk --plan` crashed the controllers

Status: fixed, other

Found by a tester of another fix to that command.

**How it showed.** With one failed disk, the command made the active controller panic, and its retry the next one. The quorum was lost until they were started again.

**Cause.** A plan is made by carrying the operation out and undoing it. Nothing could undo a change of a broker's disks.

**Fix.** That is undone as a broker's removal is.

**Cost.** None.

**Test.** `a_failed_disk_whose_broker_vouches_for_nothing_is_waited_for_until_it_is_removed` now asks for the plan first.

**Review.** On real processes, the plans of `remove-disk`, `elect-unclean`, `remove-broker`, `drain` and `rebalance` were asked for with a disk that had failed, was replaced, stalled or full, with its broker down, amid moves, and where the removal then elected a leader and skipped offsets. No controller crashed. The plan of `remove-disk` changed nothing in the status or the topics, and afterwards the real command worked, as did the disk's return. The altered test is as strict as before.
But `remove-broker --plan` leaves two traces, which this fix did not cause. It forgets the write counters that the broker reported in its last 2 s, so a disk that then goes back by less counts only as not closed cleanly: in 3 of 8 tries, and in none without the plan. No record was lost by that. And the broker's partitions are not counted as being in too few racks until they next change.
