# Sorting delays writes on capped volumes more than it used to

Open. A regression in latency, from [the device's schedule](../device-schedule.md). Nothing is lost.

    hawser-bench speed fleet --systems hawser --device cloud --rate 130000 --warm-up 10 --seconds 25

| in turns, on a quiet machine | `3b39e540` | `1094fdf1` |
|---|---|---|
| p99, ms | 44, 26, 30 | 65, 65, 61 |
| written to each volume, MB/s | 97, 103, 105 | 114, 115, 112 |
| unsorted at the end, MB | 2,656, 2,411, 2,345 | 2,278, 2,344, 2,411 |

On a slow volume at Tidewater's rate, in one run each on a busy machine, p99 was 80 ms before and 101 after, with 80 and 63 MB unsorted.

**Cause.** Not traced. The governor keeps probing for the volume's limit on the sorter's behalf, and each probe probably ends in a stall. The old pacer remembered a ceiling for minutes.

**Fix.** None yet. Where live writes take over half of a device, sorting cannot catch up, and unsorted history is now [quick to read](../sweeps.md). So it should not probe there at all. But a chance delay must not stop it on a fast disk.

**Tests.** None. The pacer's model does not show it: its p99 is 2 to 3 ms.
