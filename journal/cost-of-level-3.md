# What the fixes of feature level 3 cost in speed

Date: 2027-01-05. Status: current.

Each [bug's entry](bugs/README.md) says what its fix costs in availability and in formats. This is what they cost together, as far as it has been measured.

    cargo run --release -p hawser-bench -- speed fleet --systems hawser --rate 60000
    cargo run --release -p hawser-bench -- stalls --systems hawser --faults kill,disk-error --short-timeouts-only

They ran on one 32-core machine that did nothing else, on `ab53891` and `6b8602c` in turns. Both took the 60,000 events a second in each run of 15 s.

| | `ab53891` | `6b8602c` |
|---|---|---|
| events acknowledged a second | 59,988, 59,999, 60,020 | 59,961, 59,942, 59,880 |
| p50, in ms | 14.4, 14.4, 14.5 | 13.0, 14.6, 14.3 |
| p99, in ms | 50.4, 49.4, 52.2 | 57.6, 55.0, 53.5 |
| p99.9, in ms | 67, 67, 70 | 88, 109, 94 |
| cores that the nodes used | 8.1, 6.4, 6.7 | 7.3, 7.3, 6.9 |
| the load's longest stall after a broker is killed, in ms | 168, 158, 193 | 172, 180, 179 |
| the same after a disk fails | 120, 115, 129 | 114, 119, 130 |

The slowest writes are slower: p99 by about 5 ms, and p99.9 by about 25 ms. Which fix costs this has not been traced. No cost in CPU or in the stalls shows through the noise.
An earlier comparison, of `26c88fc`, showed none in p99 either (48.6, 47.1 and 57.6 ms, against 60.4, 45.6 and 53.5). A new cluster also waits 0.8 s longer for its brokers.

[The second fsync of each group commit](bugs/damage-on-every-holder-reuses-an-offset.md) came later. The first command was run for it alone, in the same way:

| | `dbc09ee`, before it | `cc5b1b6` |
|---|---|---|
| events acknowledged a second | 60,250, 59,879, 59,857 | 59,850, 59,784, 60,066 |
| p50, in ms | 19.5, 17.2, 16.0 | 18.2, 21.0, 22.3 |
| p99, in ms | 56.6, 54.3, 54.0 | 53.8, 59.4, 62.0 |
| cores that the nodes used | 9.1, 8.3, 7.4 | 7.1, 7.3, 7.1 |

The medians rose by 4 ms at p50 and 5 ms at p99, though the ranges overlap.

Both commands were run again near the end of the round, on a machine of the same kind:

| | `ab53891` | `87b2c6e` |
|---|---|---|
| events acknowledged a second | 59,944, 59,972, 59,821 | 60,011, 59,775, 59,847 |
| p50, in ms | 17.7, 16.4, 15.2 | 18.3, 18.8, 20.9 |
| p99, in ms | 52.2, 55.0, 58.4 | 57.6, 61.2, 57.9 |
| p99.9, in ms | 78, 71, 91 | 78, 87, 79 |
| cores that the nodes used | 8.5, 7.1, 6.4 | 6.3, 6.9, 6.4 |
| the load's longest stall after a broker is killed, in ms | 148, 173, 150 | 195, 185, 187 |
| the same after a disk fails | 132, 119, 114 | 133, 133, 132 |

So all the fixes together cost about 2 ms at p50, 3 ms at p99 (where the ranges overlap), and 35 and 15 ms of those stalls. No cost in CPU shows.
They also cost memory and space: 150 idle brokers with 20,000 partitions take 12 GB, where [they took 2.7](../docs/scale.md), and their 1,800 disks hold 27 GB before the first write.

Not measured: the highest rate, large batches (which are now hashed with SHA-256), and capped devices, where the second fsync and the outline's bytes will cost more.
