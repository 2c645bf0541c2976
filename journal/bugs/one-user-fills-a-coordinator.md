# One user could fill a coordinator, and lock others out of their groups

Status: fixed, other

Fixed. A stall. The review's K27.

**How it showed.** A user whose ACLs allowed only its own groups committed offsets until the coordinator was full. Another user's consumer could not join its existing group.

**Cause.** The memory budget had no share for each user, and a new member of an existing group counted as something new.

**Fix.** A group or transactional id is charged to the first user with ACLs that adds to it. One user's state stops growing at one and a half times the limit. A user with under a quarter of the limit may add new things until
twice the limit, and members may join any existing group until then.

**Cost.** From feature level 3, such a group has one more record, and such a transactional id one more field. Before that level, and for state from before it, a new coordinator does not know the owners until they write again.
Clients to which no ACLs apply have no shares.

**Tests.** `a_user_that_has_filled_a_coordinator_keeps_no_other_out_and_gains_nothing_from_a_failover` and `a_user_that_has_filled_a_coordinator_with_transactional_ids_keeps_no_other_out`. Seen to fail with the fix switched off. The review's scripts for this bug, which failed before, pass.

**Review.** Read only. Nothing was found.
