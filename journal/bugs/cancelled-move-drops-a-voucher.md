# After a salvage, cancelling a move could leave its partition waiting for an operator

Status: fixed, other

A stall, which the status named. Found by the simulator, as seed 1000011000024533 on `ea781db6`.

**Cause.** One holder's disk was emptied, so the election needed the reports of the other holder and of the move's newcomer. The newcomer reported an empty log just as the move was cancelled.
An offline partition keeps a replica that no move names only if it may have records. So it was dropped, and its report with it.

**Fix.** An offline partition keeps its vouchers too.

**Test.** `an_empty_newcomer_still_vouches_after_its_move_is_cancelled`. The seed passes with the fix.
