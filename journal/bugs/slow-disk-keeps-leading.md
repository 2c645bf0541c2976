# A slow disk kept its leaders, was called healthy, and was never replaced

Status: fixed, other

Found by the tester of stress, on `ea781db6`. Nothing was lost. With 100 ms more for each fsync on one disk, producers fell 0.85 s further behind each second.

**Cause.** A disk counted as well if it finished something every 300 ms, and a follower's lag was counted from its leader's own fsync.

**Fix.** [Replicas are compared with each other](../slow-replicas.md), at feature level 6.

**Tests.** `a_slow_disk_gives_up_its_leaders_and_leaves_the_isrs_but_goes_on_copying`, `replicas_that_stay_slow_past_the_repair_grace_are_rebuilt_elsewhere`.
