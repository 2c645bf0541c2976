# Near a volume's bandwidth, the spacing of group commits was dropped again and again

Status: fixed, other

It lost nothing. In the pacer's model, live writes of 120 MB/s on a volume of 131 MB/s and 3,000 operations a second had a p99 of 121 ms, for as long as they lasted.

**Cause.** When operations run out, group commits are spaced, and a trial of a second must show that this ends the stalls (`storage/commits/cadence.rs`). But a queue of 70 ms drains at the 11 MB/s that are spare, which takes most of that second.
So the trial failed, the spacing was dropped, and operations ran out again, every 1.3 s.

**Fix.** A trial is repeated while its stalls are falling.

**Test.** `sorting_gives_way_when_writes_need_nearly_all_the_bandwidth_but_never_starves` in `storage/pacer/tests/steady.rs`.
