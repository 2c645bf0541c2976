# A partition waits for a command if a holder is lost just as the controllers recover lost decisions

Open. A stall (P13). The simulator found it as seed 1000000770001310.

**How it showed.** The controllers salvaged the metadata, and 20 ms later a partition's new leader was emptied. Its other two holders had kept running, but it stayed offline. The status gives a `hawser resume`, which ends the wait and loses nothing.

**Cause.** A salvage makes the holders doubtful until they have caught up with the new leader, and does not record which of them kept running. So a second comparison waits for all, as after a blackout.
For the same reason a salvage releases an absent holder that it can do without. If the others are then lost, that one needs `hawser elect-unclean`.

**Fix.** None yet. The partition's evidence could list the holders that kept running, so that a comparison passes over absent ones which are too few to have committed anything. That changes an election rule, and needs the model check first.
To leave running holders eligible is not safe: a lost release may still be on its way to the old leader, and only the comparison fences that leader.

**Test.** `holders_that_kept_running_need_no_operator_if_their_leader_is_lost_just_after_a_salvage` is expected to fail.
