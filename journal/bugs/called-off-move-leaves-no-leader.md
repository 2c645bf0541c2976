# A partition stayed without a leader if its move was called off during a comparison

Fixed. A stall. Found by a reviewer of the fixes for producers, in a fresh seed of the simulator.

**How it showed.** After a blackout all three holders had reported, and none was ever elected.

**Cause.** The comparison was waiting for the move's new replica. That was dropped only after the election had been reviewed, and the
holders' unchanged reports caused no further review.

**Fix.** A partition without a leader is reviewed again when its move has dropped a replica.

**Cost.** None.

**Tests.** `a_comparison_ends_when_the_move_whose_new_replica_it_awaits_is_called_off`, which never settled before the fix.
