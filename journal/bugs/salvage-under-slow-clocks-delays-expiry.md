# After a salvage under clocks that were behind, offsets, producers and transactional ids expired late

Status: fixed, other

Fixed. Late expiry, which lost nothing. Found by the simulator's check that what is due does go.

**How it showed.** All the controllers lost their disks while the clocks were a day behind. What was written before was then kept a day longer than its retention.

**Cause.** Brokers keep no note of the cluster time, so after such a salvage it begins again at the date. A restore of the controllers sets it back too. The earlier stamps are then in the future.
A disk dated such a stamp of a segment by when it first saw it. Coordinators, producer state and a purge that was waiting did not.

**Fix.** They do now. Only the purge stores that date, once a controller has confirmed it. The others keep it in memory, where the broker's own allowance for a suspension covers it.

To count every such stamp from the beginning of the new count would need no memory. But a broker that has just woken from a suspension takes fresh stamps for such ones, and would expire them early.

**Cost.** Until the cluster time has passed such a stamp, a restart of the broker or a change of coordinator begins its age again.

**Tests.** `an_offset_expires_although_the_clocks_were_behind_when_the_metadata_was_salvaged` was expected to fail before the fix. `tombstones_go_in_time_although_the_cluster_time_has_gone_back` and
`producers_and_transactional_ids_do_so_too` fail without it. Random runs that have both wrong clocks and controllers that were set back now check every kind of expiry.

**Review.** Read for early expiry, and none was found. A date is a reading of the broker's own upper bound, like any stamp that it makes: a suspension postpones it, a confirmed outage adds nothing to it,
and no broker has metadata before it has been told the time. Controllers of a build of level 2, whose time can leap, were not tried.
