# One clock for a write

2027-01-10. Current, but [one-device.md](one-device.md) corrects what limits the device, and adds a budget for each. It replaces the rests of [threads.md](threads.md#resting-between-rounds) and [network-threads.md](network-threads.md#journals-rest-too), and narrows the zeros of [two-fsyncs.md](two-fsyncs.md#zeros-ahead).

**The problem.** A write passed four sleeping rounds and the journal's own rest, each on a clock of its own. Sealing a file held writes for six fsyncs, and the device was sent 1.8 to 3 bytes for each byte stored.

**The outcome.** With disks in memory the fleet's median fell from 10.8 to 7.9 ms, for no more CPU. On one device under 24 folders it fell only from 13.5 to 12.4, and **misses the target of about 8**: [that device alone takes 2.6 to 4.4 ms](#what-stands-in-the-way). [At full length](#at-full-length) the tail, the CPU and the bytes miss theirs too.

*Quiet* runs had a 32-core VM to themselves, whose device is ext4 without a journal. *Busy* ones shared such a machine with compilers, where one binary's median ranged from 11 to 28 ms, so they count only for bytes and operations. Waits are in ms.

    hawser-bench speed fleet --systems hawser --rate 60000 --warm-up 3 --seconds 6 --retention 86400

## First attempt: wake for every message

Commit `436d76a0`, which `33b71af1` replaced. No thread slept. Under a crowd the clients' sockets moved to an epoll of their own, which was read once a round. Feeds, pulls and completions woke the thread at once, and a broker's disks were reported together.

| quiet, three turns, no sorting | p50 | p99 | cores |
|---|---|---|---|
| before, `b40d1411` | 14.4, 14.4, 14.1 | 58, 23, 20 | 7.2, 7.1, 7.0 |
| rounds of 1 ms, group commits every 2 | 12.6, 12.9, 12.4 | 21, 21, 20 | 11.9, 11.7, 11.6 |
| the brokers' clocks apart | 12.5, 12.7, 12.6 | 22, 20, 21 | 12.2, 12.1, 11.8 |
| and each disk reported by itself | 12.5, 12.6, 12.8 | 19, 19, 22 | 12.1, 11.5, 11.7 |
| rounds of 0.5 ms, and only the fsync paces the next | 12.9, 12.4, 12.4 | 23, 20, 20 | 13.2, 13.0, 13.2 |
| 2 ms for both | 13.8, 12.8, 13.1 | 22, 27, 22 | 9.2, 9.4, 9.3 |
| 3 ms for both | 13.8, 13.4, 14.0 | 26, 26, 27 | 8.9, 8.7, 8.7 |

It gained 1.8 ms for two thirds more CPU. We had guessed 15 µs an event for the wake-ups, and it was 78. Even rounds of 3 ms cost more than the old sleeps, so it is the wake-ups and steps, and not the number of feeds. Brokers of four cores have no such CPU to spare.

## Second attempt: one timetable

The threads sleep again, but at times that fit together. A *round* takes requests and completions, so everything for a peer leaves in one write, as before. Half a round later a *look* takes only what peers have sent, which sends them next to nothing. The disks' *beat* follows that look.
So the wake-ups double, the messages stay as few, and a feed or a pull waits for no round of its receiver. All three fall on multiples of the time of day, which puts brokers in step without a protocol.

| quiet, three turns | p50 | p99 | cores |
|---|---|---|---|
| disks in memory: `b40d1411` | 10.8, 10.8, 10.8 | 20, 15, 18 | 5.3, 4.9, 5.2 |
| **`4bf12be3`** | 7.9, 7.9, 7.9 | 10.5, 10.4, 10.8 | 4.9, 4.8, 4.9 |
| one device: `b40d1411` | 13.5, 13.3, 14.6 | 22, 20, 21 | 6.8, 6.7, 7.0 |
| **`4bf12be3`** | 12.4, 11.8, 12.7 | 34, 19, 23 | 6.5, 6.4, 6.5 |
| rounds of 2 ms | 14.4, 14.0, 14.3 | 22, 28, 22 | 5.7, 5.7, 5.9 |
| a beat of 1 ms | 12.6, 12.2, 12.7 | 17, 42, 17 | 6.5 |
| a beat of 3 ms | 12.5, 12.7, 12.8 | 22, 26, 24 | 6.5 |

`4bf12be3` also has cheaper requests and steps, so **the timetable's own CPU is not known**. All brokers had one clock. With clocks apart a message waits a quarter of a round for a look, on average; that is reasoned, and was not timed.

With 12 peers or more a round lasts 4 ms [as before](rounds.md), with three looks. The beat then equals the round, so half of the group commits pay for the looks. That was not timed either. Without a crowd nothing has changed.

## At full length

`hawser-bench card fleet`, quiet, three turns. `96250ee2` has other work too, above all sorting on demand.

| | p50 | p99 | p99.9 | µs an event: the nodes; the machine | device bytes for a byte |
|---|---|---|---|---|---|
| **`96250ee2`** | 11.8, 12.9, 13.8 | 26, 52, 37 | 41, 191, 65 | 107, 109, 114; 126 to 130 | 1.97, 1.87, 1.82 |
| `ea781db6` | 27, 33, 44 | 163, 165, 255 | 237, 328, 465 | 91, 87, 96; 89 to 97 | 2.52, 2.52, 2.47 |
| Kafka | 10.1, 9.5, 10.6 | 57, 27, 45 | 122, 47, 144 | 365, 374, 369 | 1.06, 1.07, 1.05 |

**The CPU rose by a fifth, and the machine's by more than a third.** A device that sorting no longer fills takes two to four times the operations. We take the kernel's part for ext4 marking new extents as written, which the zeros used to spare it, but have no profile of that.

**One stall was untraced,** and is [the device's](bursts.md#the-fleets-stall-was-the-device). In three of nine shorter runs all writers stood still once, for 1.5 to 3 s, 42 to 56 s after the load began. One of the runs above had 0.25 s at that time. Our guesses are the host's [change of speed](deferring.md#the-device-has-two-speeds), which more bytes used to bring on within the warm-up, and slow discards.

In runs of 30 s, with nothing beside them, the depot had a p50 of 14.2 to 14.3 and a p99 of 23 to 27, and the standard load 5.6 to 6.2 and 12 to 18. Their group commits are small, and the device was sent 7.7 and 5.3 bytes for a byte.

## What stands in the way

A small program made a journal's system calls for the fleet's bytes, and timed a write until the slower of two disks had it. The machine was busy, but its device hardly. Two runs each.

| journals; period | new files: p50 | reused files: p50 | cores | MB/s, for 185 stored |
|---|---|---|---|---|
| 24; 2 ms, together | 4.1, 4.0 | 2.7, 3.1 | 1.0 to 1.6 | 370 |
| 24; 2 ms, each broker in turn | 3.3, 4.4 | 2.6, 2.8 | 1.3 to 1.6 | 380 |
| 24; 3 ms, together | 4.2, 3.9 | 3.5, 3.6 | 1.0 to 1.2 | 330 |
| 24; 4 ms, together | 4.5, 4.9 | 4.2, 4.4 | 0.9 to 1.2 | 305 |
| 6; 2 ms, together | 2.5, 2.6 | 2.2, 2.1 | 0.4 to 0.6 | 270 |
| 6; 1 ms, in turn | 2.0, 2.0 | 1.5, 1.5 | 0.7 to 0.8 | 300 |

A broker that does nothing has a median of 5.3. So one that made these calls and did nothing else would have 7.9 to 9.7, against a target of 8.2. The device takes about 55,000 requests a second, five for each group commit, and 24 journals use them all. That is why no beat changes the median, and why a budget for each device was not built: the row of 4 ms is what it would give.

These were reasoned about, and not built:

| Option | Why not |
|---|---|
| One journal for all folders of a device | The last two rows: up to 1.5 ms and a core. But a folder could no longer be recovered or moved by itself, and real disks gain nothing |
| `sync_file_range` on every folder's file, and one fsync for all | The kernel already merges five flushes into one. It makes no new extent durable, and is wrong on any file system that copies on write |
| One fsync, with a hash of each block's old contents in the outline, to tell a tear from damage | In a new file the old contents are zeros, and so is a blanked or unreadable block |
| Followers report after their first fsync | It saves no operation. A follower could then take damage for a tear, which [costs a promise](two-fsyncs.md) |

## Out of a write's way

**Sealing.** Maintenance makes the next file as a *draft*, once the open one is three quarters full or two ticks from its age, and erases the sealed one afterwards. Writes wait for two renames and three fsyncs, where they waited for an allocation, a truncation and six or seven.
The draft has a name of its own, so that nothing takes it for the journal's newest file. A disk that is short of space does it all in line, as before. A busy disk also keeps as many freed files as it has lately used, since retention frees them in bursts. None of this was timed by itself.

**Checkpoints.** For 35,000 segments in 60,000 files, the survey took 30 to 36 ms and the encoding 25 to 34, both under the lock that a group commit needs. Now only a copy is made there, in 7 (busy, and barely optimised). The tick's survey [has since left that lock too](checkpoints-in-chunks.md).

**Spacing.** The old rule took any three stalled intervals for a cap on operations, and widened the spacing again at each such run. A model shows what that does on a machine that merely pauses. Now a spacing is on trial for a second, and one that helps is kept for up to three minutes.

| the wait for an fsync, in a model: p50, p99, p99.9 | before | now |
|---|---|---|
| 70 group commits a second at most | 12, 25, 38 | 12, 24, 24 |
| 370 | 3.0, 5.5, 17 | 3.3, 5.7, 5.7 |
| 750 | 2.0, 3.3, 14 | 2.1, 3.3, 3.3 |
| no cap, and a pause of 15 to 60 ms in every other 100 | 23, 71, 85 | 1.5, 51, 65 |
| in each | 26, 75, 87 | 1.9, 53, 59 |

The models are in `storage/commits/cadence.rs`. On volumes of 300 operations a second (`speed tidewater-disk --device slow --rate 4883`) and a very busy machine, p99 was 141 and 107 for `b40d1411`, and 100 and 110 for `94242771`, which shows no difference. No quiet run was made.

## Where the bytes went

Three brokers of four disks wrote the fleet's 30,000 events a second into new files on one loop device, on a busy machine, with no sorting. These are the bytes of `block:block_bio_queue` over 3 s, for each byte of an event on each replica. One run each.

| | journal and outline | writes with zeros ahead | metadata | all |
|---|---|---|---|---|
| ext4, before | 1.41 | 0.95 | 0.09 | 2.44 |
| **ext4** | 1.28 | 0.02 | 0.21 | 1.52 |
| ext4 without a journal, before | 1.29 | 0.85 | 0.14 | 2.28 |
| **ext4 without a journal** | 1.31 | 0.02 | 0.16 | 1.49 |
| **XFS** | 1.35 | 0.01 | 0.03 | 1.39 |

So the zeros were most of it: a group commit of up to 32 KiB wrote its file twice, to save three blocks of metadata. They are now written only while a file's writes average 12 KiB or less.
Our first rule looked at each write alone. But by arithmetic one small write in ten then lays zeros under half of the others, so it goes by a moving average.

On the quiet machine `hawser-bench card fleet --seconds 60` had 2.96, 2.80 and 2.85 with zeros and no sorting, and has 1.66, 1.83 and 1.63. **That misses 1.5.** Zeros did make a group commit in a new file quicker: in the first attempt they took 0.7 ms off the median, for 6,600 MB in place of 4,400, which that device does not sustain.

What is left is about 1.25 for batch headers, frames and outlines, and about 10 KiB for each group commit: its padding, the end mark's block and the outline's partial blocks, with an inode or two. At 2 ms a folder of this fleet stores 15 KB in each.
So 1.5 needs 40 KB or more in a group commit, which one folder on each device has, and four have only at a beat of 6 ms.
