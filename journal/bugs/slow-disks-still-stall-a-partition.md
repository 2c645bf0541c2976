# With slow disks and one more fault, a partition got no new write acknowledged for 30 s

Fixed. A stall. Seen in torture's seeds 42458 and 30767 of the variety `tiered-mirrored`, with four rounds, on an overloaded machine. Both pass on a quieter one, also without this fix, so they do not show it.

**How it shows.** Every disk takes 100 ms for each operation, a broker is paused or a disk hangs, and 16 or more replicas are moving. The partition has a leader and meets min ISR, and others take writes.

| seed | what the history has | probable cause |
|---|---|---|
| 42458 | The plain writer's requests timed out, or got `NOT_ENOUGH_REPLICAS` | Commits outlasted the 2 s that its writers wait, and a leader takes no batch while an earlier one is overdue |
| 30767 | The median write took 2.9 s. The only producer had nothing unacknowledged, and made no new batch for 27 s | It was repeating an old batch, [as once before](partition-stalled-under-slow-disks.md) |

**Staged.** The tester of the record showed the second cause on real processes: 24 producers repeat an old batch one time in five, and one of them gets no new write for 64 to 70 s. Plain writers waited 7 s at most.

**Cause.** A search made far more reads than it needed, and a disk's searches take turns.

| fix, each on top of the last | the longest wait, in one run |
|---|---|
| Tries [share one search](impatient-client-never-hears-of-a-long-search.md), whose windows grow faster past large batches | 63 s |
| A read of headers stops bisecting at 4 MiB, which it would read anyway. A read goes through all that it has in memory even after its turn, where it used to return one batch and read the rest again | 31 s |
| Parts of journal indexes stay cached for 15 to 30 s, and not for 1 to 2, which was less than the wait for a turn. After a read of 50 ms, a sweep reads runs together that lie within 256 KiB | 13 s |

**Taken back.** The longer life of cached indexes failed two older tests: a removed index was not rebuilt, and [a seed of the crash model](crash-model-fails-on-a-full-corrupt-disk.md). Without it the longest wait was 10 s.

**Wrong guess.** That remembering the bisections would do. Once they were gone, a trace showed four fifths of the time going to a few dozen small batches in the journal.

**Cost.** A read of headers may read up to 4 MiB more to find its first batch. Each batch that is read takes two more comparisons. None was measured.

**Limit.** A search still takes time in proportion to how far back its batch is.
And a writer that waits for less than a commit takes gets no acknowledgement.

**Tests.** The three in `storage/tests/disk/slow_reads.rs`, and `a_search_past_a_few_large_batches_takes_few_reads`.
