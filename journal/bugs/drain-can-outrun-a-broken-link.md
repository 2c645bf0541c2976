# A short move can end before its broken link is found

Status: open

Found by a tester of the gate for moves. [What was fixed](moves-give-up-good-copies.md) covers the moves that end after the link is known.

**How it showed.** A firewall kept a new, empty broker from one other. A drain to it ended in 3.7 s, and 9 of 12 partitions then had two replicas in sync. One with a factor of two refused writes.
That was before the fix, and the script has not been run since.

**Cause.** Brokers ping only those that they replicate with, and call a link broken after two stall timeouts. Followers do not replicate with each other, so a link that was never used counts as whole.
Repair replaces the replica that is cut off after its grace, if another broker can take it.

**Not built.** A new replica's broker could ping all the partition's others, and the leader wait for its word before it ends the move.

The controller cannot do it alone: brokers report only broken links, so it cannot tell a whole one from one that was never tried.

**Test.** `a_short_move_across_a_link_that_was_never_used_costs_no_replica` is expected to fail.
