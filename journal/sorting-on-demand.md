# Sort only what pays

2027-01-10. Current. It amends [the journal as the home of the data](log-structured.md), which sorted everything whenever it had the bandwidth. [storage.md](../docs/internals/storage.md#segments-and-sorting) has the rules.

## The problem

Sorting wrote every batch a second time. Under the fleet at 60,000 events a second, one shared device was sent 410 to 460 MB/s for 185 MB/s stored, which is about its limit.
The p99 was 240 to 545 ms over two minutes, and stayed flat without sorting. On a cloud volume the headline rate would need 191 MB/s of 131.

## Three designs

`hawser-bench card fleet --seconds 60` on a quiet VM, three turns, before the journal's own waits were redesigned. Waits are in ms.

| | p50 | p99 | p99.9 | µs an event | device bytes for a byte |
|---|---|---|---|---|---|
| everything (`b40d1411`) | 22.3, 20.0, 26.0 | 82, 132, 89 | 123, 212, 148 | 104, 111, 97 | 2.68, 2.80, 2.72 |
| every preferred leader (`2c85b487`) | 13.7, 17.3, 14.9 | 53, 94, 65 | 233, 156, 94 | 109, 113, 105 | 3.13, 2.73, 2.89 |
| **on demand** (`ba4f3419`) | 13.7, 15.4, 14.8 | 26.8, 28.0, 27.8 | 45, 63, 57 | 112, 119, 117 | 2.96, 2.80, 2.85 |

**By itself it saved no bytes and no CPU.** The journal took what the device no longer needed: group commits grew more frequent (from 131 operations for a MB to 221), and each has its padding, its outline and zeros ahead.
New files also replaced the ones that sorting used to free. With the journal's changes too (`4bf12be3`), the same row had 1.66, 1.83 and 1.63 bytes for a byte, but a p99 of 393, 34 and 338.
On `94242771`, three runs of nine had one stall of 1.5 to 3 s, about when retention first freed files, and the others a p99 of 27 to 36. **Its cause is unknown.** All folders now free many files at once, and a removal is charged its operations but not its bytes, so discards are one suspect.

Sorting leaders loses on space as well. Their first copies stay in the journal, so a disk takes a third more, or needs a hole in each group commit.

## What it took to leave history unsorted

- **Knowing the waste.** Segments used to end wherever they had begun plus a span, so they overlapped all along the journal, and it could only be sorted from its oldest file. Freeing today's waste would then mean copying days of clean history first.
  Now they all end at the same files. Each such *generation* has an exact waste, and is sorted by itself.
- **Not copying what is about to expire.** Under one retention the oldest generation is always part waste. The first rule, an eighth of the stored bytes, sits right at what a short retention gives. We did not predict expiry from the topics' settings, since size, tiering and
  DeleteRecords cannot be predicted. A generation is left until it has lost no segment for twice its longest segment's age span. That is the same rule for 45 s and for a week, and the test runs three retentions.
- **Not leaving a file for each generation.** Under mixed retention, 200 lasting replicas would get 400,000 files a week. So sorting joins a segment to the sorted one before it.
- **Erasing.** A small topic's deleted records would have stayed for as long as their neighbours. Holes now erase them from calm generations, a few in each turn.
- **Readers that come back.** Compacted topics are read from their start at each compaction and each coordinator's failover, so they are always sorted. So are the new batches of a replica whose readers have paid over four device bytes for each, which includes uploads of quiet partitions.
  Its older batches are left: sorting those takes the same reads as the reader does.
- **A trickle** would keep a file for each 30 s, so it is sorted as before. That costs under 270 kB/s.

## What grows

A catalog that was made up with the sizes that each rule gives, timed on one core of a busy machine. *Before* is segments of at most 256 files. *Filling* is a disk that has never deleted anything.

| disk, replicas | journal files | segments: before, now | checkpoint, MB | survey, ms | reading the checkpoint, ms |
|---|---|---|---|---|---|
| 540 GB, 500 | 8,047 | 16,000; 8,000 | 2.1; 1.1 | 1.9; 0.8 | 8; 4 |
| 4 TB, 400 | 59,612 | 93,200; 6,000 | 12.7; 1.3 | 10.5; 1.0 | 24; 3 |
| the same, filling | 59,612 | 116,400; 34,800 | 15.6; 4.8 | 13.4; 6.1 | 52; 17 |
| 16 TB, 4,000, filling | 238,450 | 3,960,000; 524,000 | 534; 72 | 592; 50 | 1,397; 145 |

A segment takes about 200 bytes of memory. No journal file stays open, and a restart lists the old ones but reads none. A survey holds the lock that writes need, so it rests a tick for each 10,000 items, but each checkpoint takes one too.
**The last row is still too much:** two copies of 72 MB for each eight files are 28% of the writes. [Writing only what has changed](checkpoints-in-chunks.md) has since cured that. No disk with real terabytes was run.

## What readers get

`kcat` read 44 s of one partition from an emptied page cache, while the fleet went on writing to three brokers with a capped loop device each. One run each, on a busy machine, the client's start included.

| times its write rate | the busiest | the 6th | the 101st | the 301st | the writers' p99, ms |
|---|---|---|---|---|---|
| cloud volume, 15 MB/s each | 30 | 37 | 139 | 266 | 60 |
| slow volume, 2.5 MB/s each | 32 | 45 | 105 | | 82 |

A slow device's reader now reads through gaps of up to 320 KiB. A group's replay was not run again: [it got 84 to 90%](sweeps.md) of a cloud volume, with no writers beside it.

## What it costs

- A lone reader gains at most the spare reads divided by the group commits that it is in, or the spare bandwidth divided by the disk's writes. On a slow device that takes 30 MB/s, both are under ten.
- Moving one quiet replica takes a read for each batch. By arithmetic, a week of 35 events a second is an hour from two cloud volumes, where its sorted file took three minutes.
- A full disk may have to copy the clean front of a generation, up to an eighth of the journal, to reach its waste. Holes go first there, but they free only large runs.

## Wrong guesses

- That the device's bytes would halve. See above.
- That a generation whose oldest file moves on is being sorted. A pass also finishes segments in the middle, which passed for expiry, and would have put each next pass off by an hour. The sorter now names its generation.
- That a segment which has never been sorted has no file. A copy that ran out of space leaves one, and joining leaked it. The model test found that within 20 seeds.
