# Sorting delays writes on capped volumes more than it used to

Status: fixed, other

Fixed in the model; the runs below have not been repeated. A regression in latency, from [the device's schedule](../device-schedule.md). Nothing is lost.

    hawser-bench speed fleet --systems hawser --device cloud --rate 130000 --warm-up 10 --seconds 25

| in turns, on a quiet machine | `3b39e540` | `1094fdf1` |
|---|---|---|
| p99, ms | 44, 26, 30 | 65, 65, 61 |
| written to each volume, MB/s | 97, 103, 105 | 114, 115, 112 |
| unsorted at the end, MB | 2,656, 2,411, 2,345 | 2,278, 2,344, 2,411 |

On a slow volume at Tidewater's rate, in one run each on a busy machine, p99 was 80 ms before and 101 after, with 80 and 63 MB unsorted.

**Cause.** The governor probed for the volume's limit every few seconds. A volume saves up, so each probe overshot. The model lacked that, and shows the delays once it has it.

**Fix.** Sorting that gets a fair rate [probes 64 times more slowly](../device-schedule.md#patience).

**Tests.** `sorting_that_cannot_catch_up_does_not_keep_running_into_the_limit`.
