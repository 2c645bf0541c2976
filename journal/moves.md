# Moves: tail first, and paced by feedback

Date: 2027-01-04. Status: current. First written with the code of commit 382875f.
The losing design is in 2215a02 ([how to build it](README.md#building-old-commits)), and ac5d4f9 removed it.
Measured with `hawser-bench move`. The exact options were not recorded.

## The problem

Kafka's new copy reads the log from its start under a throttle that someone has to guess. Below the write
rate it never arrives; without one, it competes with the followers that commit is waiting for.

## Tail first, against the chase

Commit 2215a02 has both. Its chase reads forwards from the leader at `broker.chase_bytes_per_second`, writes
through the journal, and joins the live stream once it is within the leader's memory.

`hawser-bench move` on three 8-core VMs, one run on each: a 1.8 GB copy that takes 50 MB/s, beside a
fleet of 15,000 events a second, given 25 s.

| design | seconds | fleet p99 in ms, before -> during | in-sync sets shrunk | broker's MB |
|---|---|---|---|---|
| tail first | 12.0, 13.6, 8.6 | 22 -> 28, 16 -> 23, 17 -> 26 | 0 | 185, 176, 215 |
| chase at 100 MB/s | unfinished; it needs 36 | 19 -> 25, 15 -> 18, 17 -> 22 | 0 | 190, 173, 182 |
| chase, no throttle | 12.7, 10.5, 11.4 | 16 -> 38, 15 -> 35, 15 -> 67 | 100 each time | 1,134, 842, 930 |

At 40 MB/s, below the write rate, a chase of 2.7 GB was unfinished after 45 s, as it would be for ever.
A well-guessed throttle hurts no more than tail first does; it is just three times as slow. The last row
is somewhat unfair: our chase has no window, so it piles data up in front of the target's journal, which
is why that disk stalls and memory grows. Three more runs at 100 MB/s filled the VMs' disks and are void.

## The pacer

The first one began at 200 MB/s, had a floor of 16 MB/s, sent 4 MB chunks at each 50 ms tick, and slowed
whenever a tick's mean wait was 20% above the calm one. Two things were wrong with it:

- **Noise held it down.** One tick in four being slow is enough, and that happens with nothing moving.
  It copied 2.7 GB at 75, 133 and 131 MB/s.
- **On a narrow link the chunk is the harm, not the rate.** With 11 MB/s to spare beyond 56, each chunk
  is 60 ms of queue, and the floor was above what was spare. The fleet's p99 went from 14 ms to 283 and 281.

The second (4b9f43c) starts at 32 MB/s and doubles until it is felt, allows for the waits' usual swing, spaces
chunks evenly, and makes each 20 ms' worth. On the same link the fleet's p99 went from 19 to 30 ms and from
15 to 20. `docs/performance.md` as of commit d5e044f has the figures at full size.

Guessed wrong: that a floor should be generous, so that moves end soon. A floor above what is spare is a
throttle set too high, which is the very thing that we meant to be rid of. It is now 2 MB/s.

And that went too far the other way. On a machine loaded tenfold, torture stories gave up after 120 s of
waiting for a restarted broker's copies to catch up. At the floor a chunk was 40 KB, and each waits for two
syncs, so on a disk that slow the real rate is far below the floor. A chunk now lasts as long as storing one
takes. And while a partition is short of copies, not merely moving, the floor is 16 MB/s.

## At full size

Three full-size runs missed, with "needless elections" and a fleet p99 of up to a second. We suspected the large buffered writes
and their syncs. Tracing the pacer on a quiet 32-core machine showed three other things.

- **The elections were the balancer's.** A minute after the cluster started it found three brokers 5 GB heavier than the rest,
  and began to move the fleet's partitions in the middle of the measured move. It now waits for more pressing moves.
- **Backfill itself does little harm.** Held at 300 MB/s, it copied 271, and the target's mean wait went from about 4.5 ms to 6.5.
  Held at 6 MB/s, the wait rose nearly as much, from the new copy's live stream alone.
- **The pacer took the blame for noise.** One spell in five was over its limit whatever it did, and each cut it by 30%. The
  device also had spells of 50 to 150 ms that lasted seconds, with nothing being copied, and creeping back from the floor took 8 s.

Now one slow spell cuts the rate only by as much as it is over, and afterwards the rate doubles back to 70% of what it was.
Replaying three recorded traces of waits through a model of each, with no feedback and a ceiling of 500 MB/s:

| | MB/s |
|---|---|
| the second pacer | 325, 76, 85 |
| this one | 361, 269, 305 |
| this one, with 4 ms of slack for 2, and faster to rise | 449, 412, 401 |

The last was dropped: over a narrow link it raised the mean wait from 5 ms to 9, against 7.3.

Chunks are now written with direct I/O, which spares a copy and the page cache. That it is faster was **not** shown: all
three buffered runs beside it fell in spells when the machine or its device was slow before the move began.

## Overlap

In these runs a chunk was read, sent, written and synced before the next was asked for, and a single move
ran at 135 to 207 MB/s. The next is now fetched while the last is stored.
