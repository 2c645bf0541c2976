# Moves, drains, rebuilds and the bad day on separate machines

Date: 2027-01-05. Status: current. Measured with `hawser-bench backfill`. Every run is in [results/moves/runs.txt](results/moves/runs.txt).

## The targets, and where we stand

Under the fleet at half of its highest rate, a move, a drain or a rebuild should take 70% of the spare bandwidth, keep the other partitions' p99 within
1.25 times what it was, and shrink no ISR. On a bad day the cluster should hold 70% of its highest rate for five minutes, at a p99 of 100 ms.

**No ISR shrank, and every run that ended had all its events checked. On fast disks the p99 target is met, though against a noisy baseline. The bandwidth
target is missed on cloud volumes, and not shown on fast disks. The bad day is missed on both.**

Six four-core brokers, with the fleet at 100,000 events a second (140,000 on the bad day), and the page cache dropped just before the backfill. *Before* is 333b430 and the
commits just after it, and *after* has the pacer of ee93420. Both had tracing added. Each cell is one run, and gives the fleet's ack p99 in ms, before and during.

| | before | after |
|---|---|---|
| fast: move 10.5 GB that takes 20 MB/s | 175 MB/s, not quite done in 60 s; 39, 41 | 69.7 s, 150 MB/s; 145, 119. With cdaf091 alone, 171 MB/s; 62, 63 |
| fast: drain 3.1 GB | 38.6 s; 61, 60 | 10.1 s, 304 MB/s; 75, 75 |
| fast: rebuild 3.2 GB | not done in 42 s; 52, 70 | 9.4 s, 344 MB/s; 63, 78 |
| fast: bad day, 117 s | not run | p99 174 (136 before), and the backfill was not done. With cdaf091 alone, 131 (76), and done in 103 s |
| cloud: move, with 55 MB/s to spare | 10 to 33 MB/s in three runs, one of them without the broker's pacer; 64, 50 and 52, 80 and 50, 50 | about 18 MB/s in a run that we cut short. 39 MB/s with `USABLE_SHARE` at 0.92; 76, 68 |
| cloud: drain 2.3 GB, with 62 MB/s to spare on each of five brokers | about 10 MB/s each, not done in 50 s; 67, 91 | about 20 MB/s each, not done in 55 s; 144, 138. With reads not charged to the pacer, done in 33 s (54, 87) and 38 s (52, 64) |
| cloud: rebuild 2.5 GB | not run | not done in 47 s; 100, 81 |
| cloud: bad day, 42 s | 86 (84 before); half an hour later, 236 (102) | **1,090** (115), just after that second run |
| cloud: bad day, 117 s | not run | 283 (112 before), and the backfill was not done |

The machines are noisy. With nothing moving, the p99 at 100,000 a second was anywhere from 31 to 145 ms, and the sorter is at work during that baseline. So a ratio near 1 shows
little, and no single pair of runs is proof. In the later cloud runs one broker's group commits stalled in up to 70% of all intervals with no background work at all.

## The bottleneck that we removed: a ceiling far below the device's

We traced both pacers ten times a second. On most brokers the disk's pacer had lowered its ceiling to about what group commits wrote, on uncapped disks too: from 484 MB/s to 77 on one.
Backfill then got only its minimum of 16 MB/s, and sorting got nothing, so the history that a drain needed was unsorted. There were three causes.

- **Delays of 4 to 10 ms counted as stalls.** These machines have them in 10 to 50% of all intervals, and each took the ceiling down another 15%. Now only stalls of 10 ms lower it (cdaf091).
- **Little completes in a stalled interval,** so what the device was given in it can be far below its limit. The ceiling is now at least the last second's average (ee93420).
- **A stall with no background work set a ceiling,** of 56 to 84 MB/s, which took half a minute to recover. Now it sets none (ee93420).

On cloud volumes that carry 131 MB/s, the first ceiling is now 99 to 132, except on that one noisy broker. A host that often pauses for more than 10 ms still drives the ceiling down.

## Two loops on one thing

| taken out | result |
|---|---|
| the broker's pacer, in a move | No difference on either kind of disk. Its rate was always far above what was being copied |
| the broker's pacer, in a drain on fast disks | 16.6 s against 10.1, and a p99 of 122 (84 before) against 75 (75). So here it may help |
| the disk's pacing of backfill, on cloud volumes | No faster: 12 MB/s in a move, and 9 in a drain, with a p99 of 62 and 108. But the switch was faulty, since backfill still queued behind other paced work |

We kept both. The disk's pacer sets the pace of a move, but the one drain without the broker's was worse, and that pacer alone protects a narrow link
([moves.md](moves.md)), which we did not measure here.

## Unsorted history

It is the limit of a drain or a rebuild on cloud volumes. The sources were at the cap of 3,000 reads a second, and served 5 to 15 MB/s each, since the fleet's runs are of a few kilobytes.
A move of one busy replica does not suffer: 20 MB/s makes runs of 40 KB or more. At 100,000 a second such a volume sorts about two thirds of what it takes, so the newest history stays unsorted.

We tried reading through the journal wherever a replica's runs are dense, together with prefetching more runs. The drain took 38 s with that and 33 s without, so we dropped it. We know no simple cure.

## What else did not help

Pausing the sorter while backfill is being stored gave 165 MB/s against 175. One move on a fast disk is limited by storing one 8 MB chunk at a time, which takes about 42 ms.
That is well below 70% of what the device has to spare, though we did not measure that device's limit.

## Why the bad day is missed

On cloud volumes the five survivors' live writes are 106 to 120 MB/s of 131, and the 16 MB/s that backfill always gets uses up the rest. On fast disks four readers replay at about 190 MB/s, unpaced, and
the machines' p99 was already 76 to 136 ms beforehand. We did not trace that further.

**The new pacer may have made the bad day worse.** On cloud volumes the old one had a p99 of 86 and 236, and the new one 283 and 1,090. The last includes ten seconds with a p99 of up to 2 s.
The machines also grew noisier over that time, so four runs cannot tell the two apart. The trace of the last two does not point to the pacer: during that spike one
broker stalled in nearly every interval while its background work was at the minimum, as it was with the old pacer, and its device wrote only 120 MB/s. It must still be checked on quiet machines.

## Not measured

- A move of 10 GB on a cloud volume, which does not fit in 24 GB beside the fleet's history. The largest was 3 GB.
- A bad day of five minutes or with 10 GB on each broker, for the same reason. Nor the highest rate of these very machines: 200,000 is from others.
- The busy partition's own ISR and p99. The fleet's ISRs were looked at every 200 ms.
- The new pacer at the highest rate, or on the standard load.
- The controller's own repair and drain, which move a few replicas at a time. The benchmark reassigns all 400 at once, with `controller.auto_balance` off, and begins 3 s after the failover.
- A dead disk in a broker that has several, and a device whose reads and writes share one budget.
