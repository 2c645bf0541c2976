# What the redesigns of feature level 4 cost in speed

2027-01-08. Current.

The journal's end marks add a block to each group commit, and every batch now draws on credit. We expected a worse latency.

    cargo run --release -p hawser-bench -- speed fleet --systems hawser --rate 60000 --seconds 15

The two commits took turns on one quiet 32-core machine, with every event checked. The first run of each was a warm-up, just after a build, and is in brackets.

| | `5c5b1b09` | `dd214681` |
|---|---|---|
| ack p50, ms | (19.1) 18.4, 20.7, 21.6 | (15.0) 15.2, 14.8, 15.0 |
| ack p99, ms | (52.0) 49.4, 50.4, 60.9 | (44.5) 33.5, 32.4, 34.8 |
| ack p99.9, ms | (62.0) 62.2, 64.0, 80.4 | (82.4) 41.7, 40.7, 46.8 |
| cores, all nodes | (7.1) 6.6, 6.1, 6.3 | (7.0) 6.6, 6.8, 6.5 |
| processor time of the whole machine, s | 291, 279, 281 | 304, 309, 305 |

The guess was wrong: p99 fell by a third. The likely cause is that the outline's fsync now follows an overwrite, and not an append, but no change was timed by itself.
The machine used 8% more processor time, of which the cause was not traced. The highest rate, capped volumes and failovers were not measured.
