# What the fixes of feature level 3 cost in speed

Date: 2027-01-05. Status: current.

Each [bug's entry](bugs/README.md) says what its fix costs in availability and in formats. This is what they cost together, as far as it has been measured.

    cargo run --release -p hawser-bench -- speed fleet --systems hawser --rate 60000

It ran on one 32-core machine that did nothing else, on `ab53891` and `26c88fc` in turns. Both took all 60,000 events a second in each run of 15 s.

| | `ab53891` | `26c88fc` |
|---|---|---|
| p50, in ms | 23.9, 15.3, 14.8 | 14.1, 15.0, 15.5 |
| p99, in ms | 60.4, 45.6, 53.5 | 48.6, 47.1, 57.6 |
| cores that the nodes used | 8.2, 6.5, 6.9 | 7.3, 6.3, 7.3 |
| the whole command, in seconds | 29.9, 30.0, 29.8 | 31.4, 31.0, 31.7 |

No cost under load shows through this noise. The command takes a second or two longer, of which 0.8 s is a new cluster's wait for its brokers.

Not measured: the highest rate, large batches (which are now hashed with SHA-256), capped devices (which now get one more fsync a second, and the outline's bytes),
and the stall after a dead broker or a dead disk.
