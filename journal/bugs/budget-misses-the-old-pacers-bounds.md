# The device's budget misses bounds that the pacer before it kept

Status: open

It loses nothing. When [one budget](../one-budget.md) replaced the pacer, the tests were rewritten on another model, with looser bounds. `storage/pacer/tests/steady.rs` has the
former scenes and bounds again, with the journal's own cadence between commits. The budget missed 27 of them, and [now misses four](../one-budget.md#telling-chance-from-a-limit). All figures are of that model.

| scene | the former bound | at first | now |
|---|---|---|---|
| The first ten seconds of a move on a fast device with bursts of stalls | over 500 MB/s | 209 | 35 |
| A move on a fast device beside flushes of 15 ms | over 500 MB/s | 304 | 438 |
| Sorting, when live writes grow from 30 to 120 of 131 MB/s | p99 50 ms | 108 | 114 |
| A replay beside a move | four times its rate | 1.3 times | 3.3 times |

**Causes.** A burst of 400 ms that is first met by a pause ends during that pause, just as a limit would, so it is never learnt as chance. In half of the seeds one is seen before, and the move gets over 500, as it does over a minute in all.
At 120 MB/s the cadence tries a shorter spacing, runs out of operations, and the queue then drains at 11 MB/s. The weights of a replay and a move are four to one, and the move grows between two cuts.

**Tests.** Each `check_missed` in that file.
