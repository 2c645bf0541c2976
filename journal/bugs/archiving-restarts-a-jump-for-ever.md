# A move did not end while producers were archived more often than their state could be sent

Status: fixed, other

Fixed. A stall. Found by seed 5400001106 on `ec1b8f63`.

**Cause.** A jump [walks the live table of producers](../jump-in-pieces.md), at 40 pieces a second, and starts over whenever archiving rebuilds that table.
With memory short and pieces of two producers, that happened ten times a second, for good. At the real sizes it would take a flood of new producers in one partition; that was not tried.

**Fix.** Each such restart doubles the pieces, until one holds the largest table. Putting the archiving off instead would let a slow follower exhaust its leader's memory.

**Test.** `a_move_ends_although_producers_are_archived_more_often_than_their_state_can_be_sent` failed before.
