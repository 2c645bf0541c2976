# Moving 2 TB in the simulator

Date: 2027-01-04. Status: current. First written with the code of commit cb1e8a9.
Measured with `hawser-sim long-move`.

**Problem.** Does a move of a huge, busy copy end, and in bounded memory? No test machine here has 2 TB to spare, and the
simulator proper copies and hashes every byte.

**Options.** Scaling all sizes down would leave the pacer's constants, which are in real bytes, meaningless; that was only
reasoned about. So `hawser-sim long-move` keeps the real brokers and controller, and replaces disks and links by
first-come queues of a given bandwidth. Every batch of 1 MB shares one body.

**Results.** 2 TB of history, 50 MB/s of live writes, default settings, in simulated time. Live writes take 50 MB/s of the
target's link and 100 MB/s of each disk.

| disk, link (MB/s) | took | backfilled | rate | ack p99 before, during |
|---|---|---|---|---|
| 1,000, 1,250 | 2.0 h | 2.0 TB | 283 MB/s | 6.0 ms, 7.7 ms |
| 120, 1,250 | 27.9 h | 2.0 TB | 19 MB/s | 114 ms, 245 ms |
| 1,000, 60 | 55.7 h | 3.7 TB | 18 MB/s | 6.0 ms, 6.2 ms |

In each, no write was refused, the three old copies stayed in sync, and at most one chunk of 4 MB was under way. The whole
process peaked at 16 MB in the first run. In the longer ones its list of waits dominates.

**What it showed.**

- With 10 MB/s of the link to spare, backfill takes 18. The new copy's live stream gets the rest, falls behind, and that
  part is backfilled later: hence 3.7 TB. The net gain is still all of the spare 10 MB/s, and nobody waits for that copy.
- With a fifth of each disk to spare, the floor of 16 MB/s takes nearly all of it, and the wait of writes doubles. That is
  the price of a move that always ends.
- With room to spare the moving partition's own p99 rose 1.28 times.

**Again, with the pacer of [the full-size runs](moves.md).** Its floor is 2 MB/s, and its chunks up to 8 MB.

| disk, link (MB/s) | took | backfilled | rate | ack p99 before, during |
|---|---|---|---|---|
| 1,000, 1,250 | 2.2 h | 2.0 TB | 249 MB/s | 6.0 ms, 8.5 ms |
| 120, 1,250 | 27.8 h | 2.0 TB | 19 MB/s | 114 ms, 598 ms |
| 1,000, 60 | 55.7 h | 2.0 TB | 9 MB/s | 6.0 ms, 6.0 ms |

Nothing was refused or fell out of sync, and at most 7 MB was under way. On the narrow disk the move still takes all that is
spare, and writes wait five times as long. The pacer before this one did the same over 30 GB (585 ms).

A queue is not a disk or a TCP connection: there are no seeks, no page cache and no fair sharing. These figures show how
the pacing behaves, and are not a benchmark.
