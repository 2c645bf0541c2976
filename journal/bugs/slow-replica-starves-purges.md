# One replica that compacted more slowly than the leader kept all from purging tombstones

Status: fixed, other

Fixed. Deleted keys' tombstones stayed for as long as writes went on. Found by a tester of the core.

**How it showed.** One follower's disk took 5 ms for each operation, and it stayed in the ISR. With `max.compaction.lag.ms` at 2 s and `delete.retention.ms` at 5 s, a tombstone was still served after 120 s.

**Cause.** A replica begins the tombstones' time, and purges, only while every replica has reached its own goal. But it went for the next goal as soon as there was one, so the slow replica was always a goal behind.
A new goal also took precedence over asking the controller to confirm a purge that was due.

**Fix.** At those two moments a replica puts off its next pass until the others have caught up (`replication/src/compaction/pause.rs`). It pauses once for each advance of the slowest replica, for up to 10 s.
That limit doubles each time it proves too short, until the next purge. So a replica that cannot compact at all costs one pause, and one that is down none.

Purging only as far as the slowest replica has come was rejected: a commit marker is empty because of later records, which that replica may not have compacted yet.
So was a leader that always waits for its ISR, since one replica that cannot compact would then stop all.

**Cost.** Twice in each `delete.retention.ms`, compaction waits for a pass or two of the slowest replica, and `max.compaction.lag.ms` can be exceeded by as much.

**Tests.** `tombstones_are_purged_although_another_replica_is_always_a_goal_behind` fails without the fix. `compaction_goes_on_beside_a_replica_that_never_ends_its_pass` and
`compaction_goes_on_while_no_controller_confirms_a_purge` bound the cost.

**Review.** On real processes, beside a slow follower, tombstones with a `delete.retention.ms` of 10 s went 24 to 47 s after their values, and none early. Replaced values stayed for up to 12 s under a `max.compaction.lag.ms` of 2 s.
Beside a slow follower that was also stopped for 12 s of every 18, they stayed for up to 44 s, against 5 s before the fix, and tombstones for 147 s or more, where none had gone in 330 s. Beside one whose disk was full most of the time, none went in 130 s, as before.
