# A move to a broker with a slow disk was undone at once, each time

Status: fixed, other

It lost nothing. Seed 338 of the simulator asked for the same move 60 times in 30 s.

**Cause.** A requested move took the broker's least loaded disk. That was its slow one, which repair had emptied. Repair then replaced the new replica, with the one that was to leave, and so the move ended as cancelled.

**Fix.** The move takes a disk that is not slow, if the broker has one.

**Left.** If all of the broker's disks have been slow for longer than the repair grace, such a move is still accepted and then undone. Only the event log says so.

**Test.** Only that seed, which failed before. A change of timing may make it miss the case.
