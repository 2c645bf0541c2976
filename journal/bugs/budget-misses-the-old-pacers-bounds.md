# The device's budget misses bounds that the pacer before it kept

Status: open

It loses nothing. When [one budget](../one-budget.md) replaced the pacer, the tests were rewritten on another model, with looser bounds. `storage/pacer/tests/steady.rs` has the
former scenes and bounds again, with the journal's own cadence between commits. All figures are of that model. Each scene runs with commits as often as writes come, and every 2 ms, and the worse is given.

| scene | the former bound | now |
|---|---|---|
| A move on a device of 1,000 MB/s that pauses for 4 to 25 ms, four times a second | over 500 MB/s | 51 |
| A move on a fast device with bursts of stalls; beside flushes of 15 ms | over 500 MB/s | 209; 304 |
| A move, a second after one pause of 200 ms | over 100 MB/s | 66 |
| A move on a cloud volume whose host delays writes all the time | 50 MB/s, p99 35 ms | 32, 39 |
| Sorting, when live writes grow from 30 to 120 of 131 MB/s | p99 50 ms | 108 |
| Sorting, when live writes want more than the device has | under 5 MB/s | 21 |
| Sorting on a volume of 300 operations a second | p99 50 ms | 70 |
| A copy beside flushes of 8 ms | p99 20 ms | 52 |
| A new replica's first ten seconds | 76 MB/s | 64 |
| Backfill beside brief delays of the host | p99 15 ms | 25 |
| Sorting or a replay beside 30 MB/s | p99 6 ms | 11 or 14 |
| A long move, and sorting that cannot catch up | p99.8 6 ms | 10 and 9 |
| A replay beside a move | four times its rate | 1.3 times |

Eleven more bounds are missed by a fifth or less. Six disks that share a device do keep their p99 of 6 ms here; the 35 ms of the newer test comes from its uneven writes and its first seconds.

**Cause.** Not traced. Most of the large misses have stalls that the work did not cause, or commits so frequent that the cadence and the budget answer the same stall.

**Tests.** Each `check_missed` and `should_panic` in that file.
