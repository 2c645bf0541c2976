# With slow disks and one more fault, a partition got no new write acknowledged for 30 s

Status: open

Open, and fixed in part. A stall. Seen in torture's seeds 42458 and 30767 of the variety `tiered-mirrored`, with four rounds, on an overloaded machine. Both pass on a quieter one, also without this fix, so they do not show it.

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

**What is left.** An hour of torture on `024bbefc`, at a load average of 60 to 80, failed so twice more: in seeds 1799520752011 (`unsorted`) and 1799520752012 (`crowded`). Each time a paused broker's partition had a new leader,
and its only producer made no new batch for 30 s, while the others' median write took under 2 s. In the second it was repeating an old batch, which took 17 s or more. For the first that is inferred, since the history does not record repeats.
On `306e19a9`, at a load average of about 50, seed 30767 passed. But 42458 failed, and so did 1799520752003, each after a repeat that took 15 s.
The first two topics began a segment every second or sooner. A search takes time in proportion to how far back its batch is, and a read or more for each segment.
And a writer that waits for less than a commit takes gets no acknowledgement.

**A shortcut.** A search now guesses the original's offset from two of its producer's headers, and reads only from there (`replication/log/retry_search/shortcut.rs`). Among 300 segments it finds the first batch in at most three reads, where it took six, each of many segments.
A guess that fails proves nothing, so the log is then read as before: a batch that is not there still costs the whole search, and so does a producer that writes seldom. Those torture seeds have not been run again. **But seed 5 of the variety `sharing`, with eight rounds, stalled so on `4e6f795a`,** in a build of the dev profile at a load average of 60: its producer spent 29.6 s on repeats of old batches, in a topic whose start was being deleted.

**Seen again,** in seed 1799570568002 (`unsorted`), at a load average of 60. A repeat of a batch 14 offsets from the log's end took 30 s, and ended as the disks were healed. So the search was short, and must have waited: each of its pieces
took turns with up to 64 Fetch requests, in the clients' half of the disk's time. That was inferred, and giving every other turn to reads that are no Fetch did not cure it: seeds 101 and 103 of `sharing` stalled alike.

**Traced,** with a line in the log for each job of the read thread, and a torture of which every round slows all disks. Seed 101 then failed within three rounds. A job took 200 to 800 ms and found one to three batches.

| in the trace | fix |
|---|---|
| A search's first window of 16 offsets took five jobs or more, since a quiet partition's batches each lie in another journal file | A log keeps the headers of the last 16 batches that have left memory. A partition with one producer then needs no search for a retry of up to that many batches back |
| Each job came 8 to 15 s after the last: eight searches shared a quarter of the thread, and each found its indexes gone from the cache | Searches get every other job, shortest first |
| No client's read ran for 5.5 s. While the pacer had held backfill back, backfill had saved up that much time | Neither side gets further ahead than one job |
| With those three, it failed again, and with no search. On a topic whose timestamp type had changed, a retry reads its original for the append time. That read waited for 5 s, and its client for under 2, so each try only added another | It goes with the searches, and is the shortest |

The longest wait for every partition to take a write, in runs of up to eight such rounds: over 30 s before, 21 s to over 30 with the first three, and under 12 s with all, in one run. They were not timed apart.
In an hour of torture on `daeca043`, at loads of 25 to 220, no partition stalled in 17 seeds. One failed for [another cause](first-write-of-a-transaction-outlasts-its-client.md). This stays open for a search that must read far back.
The headers take up to 1.2 kB for each replica that has been written to.

**Tests.** `a_retry_of_one_of_a_partitions_last_batches_needs_no_read_although_they_have_left_memory`, `searches_for_retries_go_shortest_first_and_leave_every_other_turn_to_the_rest`. The bound on saved time has none. `the_search_for_a_retry_does_not_wait_for_every_consumers_turn`. `nor_does_a_retry_of_an_old_one`, which failed before the shortcut. Those in `storage/tests/disk/slow_reads.rs`, and `a_search_past_a_few_large_batches_takes_few_reads`. `a_search_through_many_small_segments_of_a_slow_disk_ends_within_30_s` is expected to fail.
