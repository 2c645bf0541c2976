# The second site's memory grew during an hour of torture

Status: not fixed

No leak was found. [In that run](../check-of-salvages-and-hand-overs.md#an-hour-of-torture) (K33) its brokers' median rose from 81 to 122 MB, though they restarted all the time. The run itself was not repeated.

**Likely cause.** After each fault a mirror compares both sides, in reads that grow with the logs up to 16 MiB for each side.

**Measured.** One broker of `f992b136` mirrored 15 partitions, and was paused and resumed every 5 s. The logs grew for five minutes, and then only a compacted topic was written.

| minute | comparisons so far | logs, MB | anonymous memory: least, median, most, MB |
|---|---|---|---|
| 1 | 13 | 39 | 8, 22, 67 |
| 2 | 26 | 79 | 22, 51, 69 |
| 3 | 38 | 116 | 22, 63, 66 |
| 5 | 63 | 193 | 23, 64, 70 |
| 12 | 149 | 193 | 19, 61, 77 |
| 14, after a restart | 172 | 193 | 24, 58, 90 |

The median rises by the same 40 MB, and stops while the logs still grow. A new process has it at once. The least does not rise, and the threads stay at 34.
