# A partition stayed without a leader if its move was called off during a comparison

Status: fixed, other

Fixed. A stall. Found by a reviewer of the fixes for producers, in a fresh seed of the simulator.

**How it showed.** After a blackout all three holders had reported, and none was ever elected.

**Cause.** The comparison was waiting for the move's new replica. That was dropped only after the election had been reviewed, and the
holders' unchanged reports caused no further review.

**Fix.** A partition without a leader was at first reviewed again when its move had dropped a replica. Now it [keeps that replica](called-off-move-discards-a-witness.md), and takes its report.

**Cost.** None.

**Tests.** `a_comparison_ends_when_the_move_whose_new_replica_it_awaits_is_called_off`, which never settled before the fix.

**Review.** It held in 96 stories. The move was cancelled from 0 to 4 s after the last holder had started, with an empty log or not. The new replica was sound or down, or
its disk was wiped, unreadable or hung. Each ended with a leader, no move and no skip. In 15 the controller had given the move up already.
