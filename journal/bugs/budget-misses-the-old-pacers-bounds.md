# The device's budget misses a bound that the pacer before it kept

Status: open

It loses nothing. When [one budget](../one-budget.md) replaced the pacer, the tests were rewritten on another model, with looser bounds. `storage/pacer/tests/steady.rs` has the
former scenes and bounds again, with the journal's own cadence between commits. The budget missed 27 of them, [then four](../one-budget.md#telling-chance-from-a-limit), and [now one](../one-budget.md#the-last-four-bounds). All figures are of that model.

| the first ten seconds of a move on a fast device, whose own flushes stall it for up to 15 ms | the former bound | at first | now |
|---|---|---|---|
| MB/s | over 500 | 304 | 438 and 467 |
| the live writes' p99, ms | 25 at most | | 17 and 20 |

**Cause.** The move takes 2.7 s to reach its rate, since it grows in steps that a small volume can bear. It then stays at 550 to 650 MB/s, where its flushes delay writes by the 16 ms that are tolerated.
More of either would cost live writes elsewhere, so we left it.

**Test.** The `check_missed` in that file.
