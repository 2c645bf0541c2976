# With slow disks and one more fault, a partition can still get no new write acknowledged for 30 s

Open, and it has no test yet. A stall. Seen in torture's seeds 42458 and 30767 of the variety `tiered-mirrored`, with four rounds, on an overloaded machine. Neither was run again.

**How it shows.** Every disk takes 100 ms for each operation, a broker is paused or a disk hangs, and 16 or more replicas are moving. The partition has a leader and meets min ISR, and others take writes.

| seed | what the history has | probable cause |
|---|---|---|
| 42458 | The plain writer's requests timed out, or got `NOT_ENOUGH_REPLICAS` | Commits outlasted the 2 s that its writers wait, and a leader takes no batch while an earlier one is overdue |
| 30767 | The median write took 2.9 s. The only producer had nothing unacknowledged, and made no new batch for 27 s | It was repeating an old batch, [as once before](partition-stalled-under-slow-disks.md) |
