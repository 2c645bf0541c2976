# A move to a broker with a slow disk was undone at once, each time

Status: fixed, other

It lost nothing. Seed 338 of the simulator asked for the same move 60 times in 30 s.

**Cause.** A requested move took the broker's least loaded disk. That was its slow one, which repair had emptied. Repair then replaced the new replica, with the one that was to leave, and so the move ended as cancelled.

**Fix.** The move takes a disk that is not slow, if the broker has one.

**Also fixed.** If all of the broker's disks had been slow for the repair grace, such a move was still accepted and then undone. It is now refused, as is a move to such a disk by name.
And an emptied disk kept its mark 20 s too long, since the verdict on its last writes was repeated. That now lapses after 4 s without a write.

**Tests.** `a_move_to_a_broker_passes_over_its_slow_disk_although_that_is_the_emptiest`, `a_move_that_repair_would_undo_is_refused_until_the_mark_has_gone`, `a_failed_trial_is_not_held_against_a_disk_that_is_no_longer_written_to`.
