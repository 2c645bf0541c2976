# Near a volume's bandwidth, the spacing of group commits was dropped again and again

Status: fixed, other

It lost nothing. In the pacer's model, live writes of 120 MB/s on a volume of 131 MB/s and 3,000 operations a second had a p99 of 121 ms, for as long as they lasted.

**Cause.** When operations run out, group commits are spaced, and a trial of a second must show that this ends the stalls (`storage/commits/cadence.rs`). But a queue of 70 ms drains at the 11 MB/s that are spare, which takes most of that second.
So the trial failed, the spacing was dropped, and operations ran out again, every 1.3 s.

**Fix.** A trial is repeated while its stalls are falling.

**On real volumes** this was the cloud row's bad first minute, in which new files take ten operations for a commit. One build ran on a quiet machine for 45 s, once with the fix switched off and once with it on:

    hawser-bench speed fleet --device cloud --systems hawser --rate 190000 --warm-up 3 --seconds 45 --retention 45 --data /dev/shm

| the p99 of each second, ms | |
|---|---|
| without | 74 to 203 in all |
| with | 17 to 19 in 39 of them, 27 to 54 in three, and **124 to 188 in the last three** |

Those last three are untraced. Retention begins to delete then, and the spacing had not changed. **The whole row is not shown to be cured:** one `card cloud --seconds 120` with the fix had a p99 of 10,617, from a backlog of up to 20 s in its first minute. The host stole 6.7% of it, which spoils a run, and we did not trace it.
The journal's own model of a cloud volume never showed the fault, even with checkpoints and the scrub in it.

**Test.** `sorting_gives_way_when_writes_need_nearly_all_the_bandwidth_but_never_starves` in `storage/pacer/tests/steady.rs`.
