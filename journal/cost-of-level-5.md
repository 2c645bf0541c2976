# What the fixes of feature level 5 cost

2027-01-09. `f8a60b92` against `843033d3`, alternately, three runs each, on a quiet machine with 32 AMD EPYC cores.

    hawser-bench speed fleet --systems hawser --rate 60000 --seconds 15

| | `f8a60b92` | `843033d3` |
|---|---|---|
| p50, ms | 13.9, 14.0, 13.8 | 14.5, 14.3, 13.4 |
| p99, ms | 85.0, 28.7, 28.8 | 26.0, 30.5, 26.4 |
| readers' p99, ms | 88.6, 34.3, 34.8 | 32.5, 36.6, 32.4 |
| cores | 7.5, 6.9, 6.7 | 6.9, 6.9, 6.6 |
| MB for each node | 197, 198, 200 | 201, 201, 199 |

Both took all that was offered. The median p50 is 0.4 ms higher, which is less than the new build's own spread.

The same, for the later fixes of late requests and of stalls:

| | `3e039ad4` | `8988c7b8` |
|---|---|---|
| p50, ms | 13.6, 13.6, 13.4 | 13.7, 14.1, 13.5 |
| p99, ms | 31.7, 30.8, 28.2 | 27.8, 28.0, 26.5 |
| readers' p99, ms | 37.9, 37.1, 34.3 | 33.8, 34.3, 33.0 |
| cores | 7.6, 6.9, 6.8 | 6.8, 7.0, 6.8 |
| MB for each node | 201, 200, 198 | 206, 201, 197 |

And from `f8a60b92` to the end of those:

| | `f8a60b92` | `f992b136` |
|---|---|---|
| p50, ms | 14.7, 13.8, 14.1 | 13.6, 14.1, 13.7 |
| p99, ms | 34.0, 30.8, 28.0 | 27.1, 26.1, 29.3 |
| readers' p99, ms | 40.2, 37.4, 34.6 | 33.5, 32.5, 35.1 |
| cores | 7.9, 6.9, 6.9 | 6.9, 6.9, 6.9 |

And for the whole round, but for its last few fixes, of which one touches the first write to a re-created topic:

| | `f8a60b92` | `5ecc74e0` |
|---|---|---|
| p50, ms | 16.6, 15.3, 16.2 | 14.3, 15.2, 15.4 |
| p99, ms | 36.1, 72.2, 34.0 | 42.2, 28.0, 32.3 |
| readers' p99, ms | 42.2, 75.8, 40.4 | 47.4, 34.6, 38.4 |
| cores | 8.1, 7.4, 7.7 | 6.9, 7.5, 7.8 |

Three runs show no cost. In one run each on disks delayed by 200 ms, the fairer admission halved the longest wait of a large write, from 24 to 12 s, and raised that of a small one from 2.5 to 5.8 s.

This load has no logins, transactions or tiering, so these costs were **not measured**:

- With logins, two more keyed hashes for each batch, and an `fstat` for each opened file.
- A [probe](abandoned-requests.md) takes 40 to 60 ms. An offset commit looks up the offsets that it replaces.
- A transaction's records carry up to 256 runs of outcomes, of about 10 bytes each.
- An upload makes three more requests. Each broker with a store makes three requests and one fsync for each disk every 30 s.
- Each snapshot of a controller zeroes its spare log.
