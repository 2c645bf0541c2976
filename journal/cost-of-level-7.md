# What the fixes of level 7 cost the fleet

Date: 2027-01-10. Status: current.

The hand-over and the new guards against late requests changed the path of writes. `885b8202` and `9b9ed265` ran in turns on 32 cores, at 60,000 events a second, for 40 s after 14 s of warm-up:

    hawser-bench card fleet --systems build=target/release/hawser --turns 1 --seconds 40

| | `885b8202` | `9b9ed265` |
|---|---|---|
| p50, ms | 13.2, 12.2, 12.2 | 13.0, 12.3, 12.2 |
| p99, ms | 25.5, 25.1, 25.7 | 30.2, 25.3, 22.5 |
| p99.9, ms | 45.8, 41.2, 63.7 | 82.4, 68.6, 35.1 |
| CPU, µs for an event | 129, 109, 109 | 119, 112, 108 |

No cost shows in the median, the p99 or the CPU. The p99.9 is not settled: the new build had the best run and the two worst. In its first run the host stole 1.6% of the CPU, and under 0.3% in the others.
Transactions, share groups, moves and repairs were not timed.
