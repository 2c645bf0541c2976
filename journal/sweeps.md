# Unsorted history is read in sweeps

2027-01-08. Current. It lifts the chief cost of [writing a batch only once](log-structured.md).

## The problem

A busy disk never sorts its journal, so a replica's small batches lie among all the others'. Each took a read of the device, and a group replayed a topic at 7% of a cloud volume's bandwidth.
Two squares came with that. A Fetch charged each partition on disk its whole limit, so it served 16, and looked over all the rest again. And each lookup of a replica read a journal index's whole directory.

## The roofline

A cloud volume gives 125 MiB and 3,000 operations a second, so a read must have 42 KiB to use it all. The fleet's runs have 1 to 3 KiB.
Reading the journal straight through does not do either: consumers read only leaders, which are a third of it. That caps them at 33%.
With the leaders side by side the cap is about 89%, since a batch of 1 KiB has a frame, and a read is of whole pages.

## The design

- **A disk gets all of a Fetch's reads at once, with one limit.** Only the disk knows how many bytes a range has.
- **A sweep** lists their runs from the indexes, reads neighbours together, and hands each run to its walk. The walk is unchanged, and verifies all as before. So a mistake in a sweep costs only time.
- **The page cache is the shared buffer.** The first member of a group to reach 4 MiB of the journal has the kernel read it for all replicas that are being read nearby.
- **Those ahead wait for those behind.** A quiet partition's megabyte spans a hundred times more journal than a busy one's. So it is passed over while it leads, as long as the reader of the one behind moves on.
- **A group commit is ordered** by preferred leader, topic and copyset, and every other one in reverse, so that two commits' leaders take one read.
- **Backfill's reads stay on from sweep to sweep** until they are full, so that a target does not fsync a few kilobytes at a time.

| Not built | Why |
|---|---|
| Estimate a range's bytes in the broker | A consumer that lags far would still get 16 partitions, which share too little |
| A cache of our own, with direct reads | It needs a fixed size for each disk, and threads of its own to keep reads in flight. Hints to the kernel need neither |
| Sort when somebody reads | It costs the same reads, and a write, on a device that has no bandwidth for sorting |
| Send consumers to one follower for all of a disk | Only some clients follow that, and two thirds of the disks would stand idle |

## Measurements

All were made on four cores of a machine that was overloaded by other work, so trust the counts and the capped disks before the times. Before is 3b39e540.

    hawser-bench history fleet --systems hawser --device cloud --brokers 3 --rate 25000 --seconds 36 --warm-up 0 --pause 2 \
        --set storage.sort_delay=1h --set storage.scrub_bytes_per_second=0 --set broker.tail_bytes=8MiB

That writes 31 MB/s to each disk. Four members then read it back from an emptied page cache, and check every event. Each range is over the three brokers of one run.

| A group's replay | % of bandwidth | Device bytes for a byte | Reads for a MB |
|---|---|---|---|
| before, with 12 s of history | 6.6 to 7.5; 7.3 to 8.3 | 2.1 to 2.8 | 275 to 350 |
| sweeps (b3206862) and the order (b164ce01) | 82 to 83 | 1.13 | 4 to 5 |
| with all that follows (35f2e758) | 88 to 90; 89 to 90; 84 to 87 | 1.11 to 1.17 | 3 to 9 |
| librdkafka, one consumer (9b2794a6) | 88 | 1.12 | 3 |
| Java, one consumer and three, start-up and rebalances included (9b2794a6) | 36; 22 | 1.12 | 3; 6 |
| `--device slow --evict-every 1`: at first | 2.3 to 2.5 | 3.3 to 3.7 | 113 to 124 |
| with hints repeated (9b2794a6) | 19 to 23 | 3.0 to 3.7 | 12 to 15 |
| with short sweeps (b1c1aef7) | 68 to 71 | 1.21 | 4 |

The order was not measured by itself: its part is the 33% above. No run had more history than memory, or live writes beside it. Emptying the cache each second stands in for the first.

| 100,000 partitions with a record each, one run | Before | After |
|---|---|---|
| one franz-go consumer | 23,104 in 40 s | all in 5.0 s |
| the same, after a broker has died and returned (before is 5c5b1b09) | 5,560 in 40 s | all in 3.0 s |
| what one broker's maintenance read in 32 s (aea36e92) | 17.7 GB | 0.5 GB |

Such a consumer had once got no record at all. That was not seen again. It was after a broker's return too, when leaders kept moving for minutes, so the client probably kept starting over.

Stock clients on an uncapped disk, in MB/s and CPU seconds a GB, as medians of three. The gain on large batches is that of 2ff02606, which shares them and zeroes no buffer.

| | Before | After | Kafka 4.4 |
|---|---|---|---|
| large batches, cached | 1,140; 0.66 | 2,181; 0.55 | 1,661; 0.61 |
| the same, Java | 463; 0.93 | 673; 0.78 | 862; 0.82 |
| the same, 8 readers | 1,283; 0.80 | 2,576; 0.45 | 2,097; 0.63 |
| large batches, cold | 670; 1.64 | 1,020; 1.42 | 858; 0.68 |
| one-record batches, cached | 334; 1.75 | 482; 1.86 | 668; 0.59 |
| the same, cold | 222; 4.25 | 474; 2.28 | 758; 0.72 |

Rates differed by up to three times between runs. An earlier pair had 1,711 and 1,478 before, and 2,455 and 2,016 after, in the first row.
Small batches stay behind Kafka: each is verified, decoded and copied twice, where Kafka sends a range of a file. The profile is flat, so only blocks that are stored as they are sent would close that.

A repair gains far less, since a sweep shares only reads that wait together. With 4 ms added to each operation, four brokers rebuilt 1.2 MB/s before, and 1.8 with sweeps.
With an early version of 9977027f, which asks for more at once, it was 6.5. A consumer of the same data went from 1.4 to 34.

## Wrong guesses

- **That a hint holds.** With the page cache emptied each second, a slow disk gave 2.5%: each run of an evicted stretch took a read of its own, which was so slow that the next was evicted too. Asking again after a slow read made that 19 to 23%.
- **That a group keeps together by itself,** since those behind read from the cache. The member with the busiest partition got a megabyte for each 200 ms sweep of the others. With short sweeps while one straggles, the same run gave 68 to 71%.
- **That a lead can be counted in steps that have runs.** It then grew with each Fetch. It is measured in the journal.

## What is left

One quiet partition that is read alone still gets 3 to 4% of a cloud volume: its bytes are a thousandth of the journal. So does a consumer whose partitions are each over 16 files apart.
A rebuild now [shares one pass](copying.md#one-pass-for-all) too.
