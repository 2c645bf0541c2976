# The journal is the home of the data

Date: 2027-01-05. Status: current, but [only what pays is sorted](sorting-on-demand.md) now. It supersedes [storage-layout.md](storage-layout.md), [writing-once.md](writing-once.md) and [deferring.md](deferring.md).

The design that lost is commit 9f8dd60, and the merge 983e6fa keeps it in the history. The one that won begins with a4d467d.
Raw results are in [results/log-structured](results/log-structured). The final figures, three runs each beside Kafka, are in [docs/performance.md](past-performance.md).

## The problem

Every rate that we had published kept the data for a minute at most, so the second write of each batch was never paid for. Measured with nothing deleted, on a cloud volume
(125 MiB/s, 3,000 operations a second), the fleet held 20,000 events a second where Kafka held 55,000, and the standard load half of Kafka's rate. The journal spent all of the device's
operations, the device was sent 2.3 to 2.6 bytes for each stored, and three write paths switched each other off.

## What the device does

We probed the capped device before building anything (`results/log-structured/device`, with the probe's source).

- There is no warning. Latency is flat up to 95% of the bandwidth, and then the device stalls until its bucket is refilled, up to 100 ms later.
- A write with its fsync costs 3 operations on blocks that have been written before. On new blocks it costs 3 or 4 on ext4 without a journal, and 9 with one (there on a loop device).
- Direct and buffered writes cost the device the same.
- Reads have a budget of their own here, unlike on EBS. Reading at 70% of the bandwidth takes runs of 30 KiB.
- Removing a file costs a discard for each extent, so removals must be paced too.

## The two designs

**(a) Write history a second time, but well.** Committed batches wait in memory, and each replica gets one flush for every 128 MiB of journal, paced to end as the next is due, followed by one `syncfs`.
Group commits space themselves by the stalls that they meet. Large appends still bypass the journal: the firehose ran at 242,000 a second with that, and 117,000 without.

**(b) Log-structured.** A batch stays where its group commit put it, and each journal file gets an index. A background job sorts the journal into a file for each segment, with spare bandwidth only.
[docs/storage.md](../docs/internals/storage.md) describes it.

Six four-core brokers and four generators on separate machines, default settings, nothing deleted, every event checked. Waits are ack p50 / p99 in ms.
**Each cell is one run.** Those of (a) were held for 120 s, and these first ones of (b), on 333b430, for 40 s.

| `hawser-bench ...` | (a) | (b) | Kafka, no fsync |
|---|---|---|---|
| cloud: `speed fleet` | 113,000 at 24 / 60; 116,000 missed | 200,000 at 23 / 57 | about 50,000 |
| cloud: `speed standard` | 115,000 at 12 / 30 | 220,000 at 16 / 69 | 210,000 in two runs of three |
| device bytes for each stored, at those rates | 2.2 | 1.12 to 1.13 | 1.05 |
| cloud: `speed standard --rate 48828` | 11 / 20 | 11 / 19 | see docs/performance.md |
| fast: `speed fleet` | 230,000 at 28 / 77 | see docs/performance.md | 54,500 to 66,000 |
| slow: `speed tidewater-disk --rate 4883` | 17 / 38, and p99 60 during a backfill | see docs/performance.md | |
| cloud: `history`, written at Tidewater's rate | 81 to 91% of the bandwidth, and one read of five at 53% | see docs/performance.md | |
| cloud: `history fleet`, written at the highest rate | 89 to 97% | see docs/performance.md | |
| cloud: `space` | 1.40 times the live data, of which 0.29 is the fixed journal | see docs/performance.md | |
| restart after kill -9, with a cold page cache | 2.35 to 2.54 s | see docs/performance.md | |
| write paths; settings | 2; 15 | 1; 10 | |

(a) used 99% of the bandwidth, which no tuning can better, and so reaches about half of Kafka's rate on large streams. That decided it. (a) is better at one thing: its history is always
sorted, so it reads back quickly however fast it was written. Eight of its 85 storage tests failed when we stopped work on it, seven of them because they assumed a prompt flush.

Old against new on one quiet machine, in turns, three times each, with a journalled ext4 on a capped loop device for each broker
(`speed fleet --device cloud --systems hawser --rate 50000 --seconds 25 --warm-up 10`):

| | p50 | p99 | CPU for an event, µs | device bytes for each stored |
|---|---|---|---|---|
| old storage, 049ba17 | 21.6, 30.2, 20.2 | 1,040, 1,352, 532 | 81, 71, 79 | 1.5, with 1.2 GB put off |
| (b), 6074437 | 16.0, 12.7, 13.6 | 35.8, 27.1, 27.6 | 95, 85, 96 | 2.3 to 2.4, with 0.5 GB unsorted |

The commits between these two also change the broker. The runs are too short to show that no backlog grows, and the benchmark flagged one in all six.

The 200,000 at a p99 of 57 above was never repeated in a run of 120 s, and on fast disks (b) falls behind with sorting at 200,000, where (a) put nothing off at 230,000.
We have not found out whether the pacer or the sorter's one thread is the limit there.

## Choices within (b)

These were decided by arithmetic, and the alternatives were not built.

- **Sorted data goes to a file for each segment, and not to shared files.** Shared files need one format less, but topics with different retention would then be copied again and again, and a full disk
  could free nothing without writing. With files of their own, a disk that has kept up looks like Kafka's.
- **The catalog has an entry for each segment, not for each replica in each journal file.** The latter is simpler to read from, but with 400 replicas it is 400 entries for every 64 MiB,
  and at 30 GB unsorted the checkpoints alone would take over a tenth of the bandwidth. So a segment names only its first and last place in the journal, and a reader bisects the files' indexes.
- **A truncation begins a new segment.** Truncated batches stay in the journal, with the same offsets as those that replace them. With this rule a segment's first and last place tell them apart, so an
  index needs to know nothing of truncation, and can be rebuilt from its journal file alone.
- **A segment's file has no index.** Its frames can be found from any position, so it is bisected: about 13 small reads for 1 GiB, and none for a reader that goes on where it stopped. That removed a kind of file, its fsyncs and its repair.
- **Sorting is not journaled.** Journal files are freed only by a checkpoint, so after a crash the last pass is simply done again. Replay then need not cut segments where the first run did, which depends on topic settings that it does not have.
- **The journal goes through the page cache.** With direct I/O, a consumer that fell a second behind on a saturated disk would need 25,000 reads a second from a device that gives 3,000, and could never catch up.
- **The disk asks for saves of producer state.** Recovery reads the batches since each replica's last save. Unsorted and cold, the megabyte that a replica used to leave unsaved would be some 50,000 reads for the disk.
- **Freed journal files are written over again**, for the 3 operations against 9 above.

## The pacer, in the order of our mistakes

1. **A rate for background work, cut at each stall and raised while there was none.** The fleet reached 215,000 a second, but p99 was 117 to 161 ms from 160,000 up, and 108 ms on the standard load at only 50 MB/s.
   Our reading of it: the sorter's reads came from the page cache and never stalled, so the rate grew without limit while it read, and then its writes emptied the bucket.
2. **A ceiling for the device, of which background work gets what group commits leave.** It yields at once when live traffic grows, and only writes can raise it. Standard at 225,000 had a p99 of 77, but 50 MB/s still had 33.
3. **A trace of each 100 ms showed two more faults.** The gap between group commits closed within nine seconds, so the disk met the limit on operations again and again, and each of those stalls also lowered the ceiling.
   And a saturated disk did up to 16 MB/s of work that it took for needed. From the code, that was the sorter counting its own unfinished pass as waste, and producer states of 2.4 KB each getting an fsync at every checkpoint.
   We changed all of these together, and so do not know the share of each. 50 MB/s then had a p99 of 19.
4. **Any stall of 3 ms lowered the ceiling.** Virtual machines have those at any rate of I/O, and each took the ceiling down another 15%: on an uncapped disk from 484 MB/s to 77, which was
   what its group commits wrote. Sorting then stopped, and a drain crawled through unsorted history. Now only stalls of 10 ms lower it. [More.](moves-nobody-feels.md)

The model of a token bucket in `storage/pacer/tests.rs` showed the same oscillation as the machines, in a third of a second for each try. We should have written it first.

## What we guessed wrong

- That frames beyond the end of a sealed file are harmless. They are intact, and a rebuilt index gave them to the sorter in place of the real batches. The model test found it within 100 seeds. See [bugs-log-structured.md](bugs-log-structured.md).
- That a full disk would need no special path once space is reserved ahead. An outside filler can take everything, so trims that are stuck behind writes still release their segments early.
- That reserving a file's blocks is no dearer than appending to it.

## What it costs

- History that a saturated disk has not sorted is slow to read once it has left the page cache, and so to move.
- A disk that is saturated *and* holds topics with very different retention has a real debt: only sorting frees the space. It then gets 16 MB/s, and if that is not enough [the writes are slowed](bugs/busy-disk-fills-with-expired-records.md).
- With bandwidth to spare a batch is still written twice, which wears flash as the old design did.
