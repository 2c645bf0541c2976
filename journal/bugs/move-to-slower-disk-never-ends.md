# A move to a disk that was slower than the partition's writes never ended

Status: fixed, other

Fixed. A stall. The review's replication 8.

**How it showed.** A partition that took 50 MB/s had not reached a disk that took 40 MB/s after 90 s.

**Cause.** Nothing slowed the producers for the new replica, so it jumped again and again, and each jump opened a new gap. Likewise, one that kept up but always trailed by over 300 ms never joined the ISR.

**Fix.** Once a move's new replica has jumped three times, or has trailed for about ten seconds, commits wait until it has been sent the records (`replication/leader/newcomer.rs`). It then jumps no more, and joins the ISR as soon as it has no gap.
Commits stop waiting if its broker or disk is unhealthy, and for as long as it has fsynced nothing for the stall timeout.

**Cost.** That partition's producers go at the new replica's pace during the move, as they would after it. If such a replica fails, commits wait for up to the stall timeout, 1.2 s, as they do for an in-sync follower.
A new replica that keeps up is not waited for in this way.

**Tests.** `a_move_to_a_broker_that_is_slower_than_the_producers_ends` and `a_move_ends_although_its_new_replica_always_trails`, both seen to fail without it. The review's script was rerun, and holds.

**Review.** Commits at first waited for four stall timeouts. In the simulator a slow new replica held up writes for 2.7 s when its links broke, and for 4.8 s when only its progress was lost.
They now wait for one. `a_slow_new_replica_that_fails_holds_up_writes_no_longer_than_any_follower` also kills it, pauses it and hangs its disk. Many moves onto one slow disk were not tried.
