# With slow disks and one more fault, a partition can still get no new write acknowledged for 30 s

Open, and it has no test yet. A stall. Seen in torture's seeds 42458 and 30767 of the variety `tiered-mirrored`, with four rounds, on an overloaded machine. Neither was run again.

**How it shows.** Every disk takes 100 ms for each operation, a broker is paused or a disk hangs, and 16 or more replicas are moving. The partition has a leader and meets min ISR, and others take writes.

| seed | what the history has | probable cause |
|---|---|---|
| 42458 | The plain writer's requests timed out, or got `NOT_ENOUGH_REPLICAS` | Commits outlasted the 2 s that its writers wait, and a leader takes no batch while an earlier one is overdue |
| 30767 | The median write took 2.9 s. The only producer had nothing unacknowledged, and made no new batch for 27 s | It was repeating an old batch, [as once before](partition-stalled-under-slow-disks.md) |

**Staged.** The tester of the record showed the second cause on real processes: 24 producers repeat an old batch one time in five, and one of them gets no new write for 64 to 70 s. Plain writers waited 7 s at most.

**An attempt.** Tries now [share one search](impatient-client-never-hears-of-a-long-search.md), and its windows grow faster past large batches (`a_search_past_a_few_large_batches_takes_few_reads`). That was not enough: 63 s in one run, and 28 s in a shorter one.
A trace of the disk's reads shows each window bisecting its segment anew, in five reads of 100 ms, and in turns with the moves' reads. Untried: remember those bisections.
