# What a broker wrote on waking from a suspension expired early, if it died before a controller answered it

Status: fixed, lost data

Fixed. Lost data. What was left of [the review's faults 5](suspended-broker-stamps-early.md).

**How it showed.** A broker's monotonic clock stood still for 15 s, and no other replica took over its partition. It woke, took a write, and was killed before
its next heartbeat was answered. That write expired 15 s early, unless its producer's own timestamp kept it.

**Cause.** The broker learns what its clock has missed only from a controller's answer. Its disks are the same as if it had written first and been down for 15 s.

**Fix.** The two cases are not told apart. Each heartbeat says up to when a controller has confirmed the broker's time. When a partition changes its leader, the controller
records a *leader gap* in the partition: from the old leader's confirmed time until the new one has taken over. A stamp within a gap counts from the gap's end.
A partition keeps three gaps, and merges those of like length, so a long absence delays only what was written just before it, in the partitions that were offline.

**Cost.** What was written in the last moments of a leader expires later by the time without a leader, and 1.2 s more. Once gaps are merged, so may what lies between them.
Each partition's metadata grows by up to 60 bytes. It needs feature level 3.

**Tests.** `what_a_leader_writes_on_waking_is_kept_even_if_it_dies_before_a_controller_answers` was an expected failure, and passes unchanged.

**Review.** The merging of gaps, and each place that judges an age, were read. Merging only ever delays. One stamp was not covered, since
[followers make it too](suspended-follower-purges-tombstones-early.md). That is fixed.
