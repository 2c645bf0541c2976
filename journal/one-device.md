# What a group commit costs a device, and a budget for each

2027-01-10. Current. It follows [one-clock.md](one-clock.md), whose median, CPU and bytes all missed their targets with 24 folders on one device.

## What the limit is

We had taken it for the device's 55,000 operations a second. A trace of the block layer under the fleet shows otherwise. The virtual device has one queue, so one core takes all its completions.
Each completion wakes a thread on another core, and they follow each other **10 to 12 µs apart, even those of one merged flush, which needs no device**. So the limit is about 90,000 wake-ups a second, for all journals together.

A group commit into a new file sleeps seven times: for its beat, its data, its inode, a flush, its outline, a flush, and a lock or a second inode. A kernel thread that marks its extent as written wakes too. Twenty-four that begin together therefore take 2 ms or more.
The 48 open files had their inodes in five blocks, which were written 1.1 times for each commit. In the journal threads' profile the fsyncs are 64%, the writes 10% and looking up the folder 3%.

## The system calls by themselves

[A probe](results/commit-probe.c) makes them for the fleet's bytes, and times a write until the slower of two disks has it. **All of these ran on a busy machine,** since the quiet one's host took 60% of its time.
Each column is one pass of single runs, the first on the calmer machine. Compare only within a column.

| 24 journals, every 2 ms | probe | ms: p50 | again | sleeps | its cores |
|---|---|---|---|---|---|
| new files, as built | `n` | 2.8 | 4.0 | 7.4 | 1.5 |
| reused files | | 2.5 | 3.5 | 5.9 | 1.5 |
| new, the outline direct | `nO` | | 3.5 | 7.4 | 1.7 |
| new, both direct | `nJO` | 2.7 | 3.2 | 6.9 | 1.5 |
| reused, both direct | `JO` | 2.2 | 2.6 | 6.3 | 1.4 |
| and `RWF_DSYNC` | `JOD` | | 2.8 | 6.3 | 1.3 |
| in sectors of 512 bytes: 264 MB/s for 374 | `JOh` | 2.3 | 3.4 | 5.9 | 1.4 |
| a thread for four folders, and an fsync for each: new; reused | `nG`; `G` | | 5.4; 3.9 | 3.4; 3.0 | 0.9; 1.0 |
| and one flush for the four, where no extent is new: new; reused | `nGf`; `Gf` | | 3.9; 2.2 | 2.5; 1.2 | 1.0; 0.8 |
| reused, with no outline | `1` | 1.8 | 2.2 | 3.6 | 1.1 |
| **six journals:** new; reused and direct | | 2.1; 1.9 | 2.3; 1.9 | 7.9; 6.1 | 0.7; 0.4 |

| candidate | why not |
|---|---|
| Direct writes | The device has no FUA, so they save no sleep. On six machines at 220,000 events a second they took the journal from 0.29 to 0.25 of a core, and an fsync from 5.3 to 4.3 ms (single, noisy runs). With one disk for each broker on the quiet machine they gained nothing. But every consumer that falls behind the 64 MiB in memory, as in each rebalance, would read the device |
| One flush for a device's folders | The best row, and the only one that beats six journals. It is right only for written extents on a file system that overwrites in place, which a `cp` with reflinks ends unseen. It gains nothing until retention frees files, and one hung folder would hold the others |
| Sectors | They save bytes only on paper: the device's blocks have 4 KiB, and it would rewrite those that hold durable commits |
| Releasing followers' pages after every commit | No less CPU (0.61 cores for 0.54), and 0.4 ms more |
| One fsync | In a new file a torn sector and a blanked one both read as zeros, so nothing that is written in one flush can tell them apart |
| Two files that both take batches, each with the outline of the other's last | By arithmetic it saves half an fsync on a saturated device, costs more on a capped one, and adds 5 KiB a commit. Not built |
| No block for the end mark | It is 4 of a commit's 33 KiB. But a torn outline then looks like damage, unless the outline is first filled with marks, which takes most of that back. Not built |

## A budget for each device

Since wake-ups are the limit, the queue belongs before a commit, where writes can still join it. Commit `4f4d8218` has two ways, with switches for direct writes and for taking completions at each look.

- *A baton:* a broker's folders commit one after the other, and a turn lapses after 4 ms.
- *Turns by the timetable:* each of four folders has its own round, so it commits every 4 ms.

Runs of 5 or 6 s on a 32-core VM that ran nothing else, in turns, at `4f4d8218`'s code. Its host took time in bursts, and runs in which it took a core or more are left out. Waits are in ms.

    hawser-bench speed fleet --systems hawser --rate 60000 --warm-up 3 --seconds 5 --retention 86400

| | p50 | p99 | cores | MB/s to the device |
|---|---|---|---|---|
| fleet: all together, every 2 ms | 13.6, 12.3 | 48, 18 | 7.4, 6.6 | 347, 364 |
| **turns of 1 ms, each every 4** | 13.2, 12.0, 13.2 | 24, 29, 21 | 6.5, 6.2, 6.8 | 318, 324, 322 |
| each every 3 | 14.6, 12.2, 11.3 | 28, 27, 22 | 6.9, 6.8, 6.0 | 332, 356, 355 |
| the baton | 12.8 | 59 | 6.4 | 322 |
| depot: all together | 15.3 | 25 | 9.0 | 331 |
| **turns** | 14.7 | 27 | 8.6 | 236 |
| the baton; with direct writes; with no zeros ahead | 15.5; 15.0; 15.8 | 30; 29; 38 | 9.0; 9.0; 9.3 | 237; 241; 208 |
| standard, which has no crowd: **as it was** | 7.5, 5.8, 5.7 | 16, 19, 11 | 6.7, 7.0, 6.8 | 304, 333, 344 |
| the baton | 18.7, 7.3 | 38, 13 | 5.9, 6.1 | 217, 216 |
| fleet, one disk for each broker: **as it was** | 9.7, 9.9 | 13, 13 | 4.7, 4.9 | 265, 264 |
| a beat of 1 ms | 9.7 | 18 | 5.5 | 291 |
| completions taken at each look | 9.8 | 13 | 5.2 | 266 |
| the outline direct; both | 10.0; 12.2 | 13; 19 | 5.1; 5.8 | 266; 265 |
| a beat of 1 ms, looks and direct writes | 9.3 | 13 | 5.7 | 296 |

We kept the turns. **They gain no time,** but a tenth of the fleet's bytes and three tenths of the depot's, and some CPU, though those ranges overlap. We had expected a median of 10.7. A commit takes over a round even among six, so the turns overlap.
The baton adds a wake-up to the very chain that is the limit. A broker with a device for each disk is unchanged.

At full length (`hawser-bench card fleet`, quiet, once, with others' changes) the turns had a p50 of 13.2, a p99 of 39 and a p99.9 of 94, 115 µs an event and 1.69 bytes for a byte. Before, on another day, those were 11.8 to 13.8, 26 to 52, 41 to 191, 107 to 114 and 1.82 to 1.97.
**So only the bytes are shown to have fallen.** No stall in it was over 0.09 s.

## What stands in the way

| ms of the fleet's median | four folders | one |
|---|---|---|
| the linger and the generator, with a broker that does nothing | 5.3 | 5.3 |
| the bare system calls, until the slower follower has the write | 4.8 (quiet, 70 s) | 2.1 to 2.3 (busy) |
| what is left: two rounds, two looks and their steps | about 2.7 | about 2.3 |
| measured | 12.0 to 13.2 | 9.7 to 9.9 |

The target is 7.5, so the first two rows use all of it with one folder, and exceed it with four. The third can be halved for [two thirds more CPU](one-clock.md#first-attempt-wake-for-every-message).
The standard load has no timetable, and its 24 journals commit back to back, so it waits for the second row alone.

The bytes are 1.43 for each byte stored with one folder, and 1.74 with four. About 1.25 is headers and outlines. The rest is 14 KiB for each commit, so 1.5 needs a beat of 7 ms.

## Cloud volumes

`hawser-bench card cloud --seconds 120` on `7c60230f`, quiet, once: 190,000 events a second held, with 1.18 device bytes for a byte and a p99 of 142 ms. The second minute, in which some files are reused, had about 60.
A trace on a loop device shows why the first may be worse: a commit into a new file takes nine or ten operations, with ext4's own journal, and one into a reused file four. Commits were spaced only up to 400 kB, which at that rate is 2,700 operations a second, and then the bytes took the blame.

| a model of that volume at 108 MB/s: p99 in ms, five seeds | up to 400 kB | **up to 1 MB** |
|---|---|---|
| 4 or 9 operations for a commit | 5 to 8 | 5 to 8 |
| 11 | 11 to 26 | 8 to 9 |
| 13 | 61 to 62 | 9 |

**On the real row it changed nothing:** a second quiet run, with the larger commits, had the same p99 of 142, all from the first minute. We suspected the balancer, but [the spacing kept being dropped](bugs/spacing-is-dropped-while-its-queue-drains.md).
Checkpoints and indexes were 3% of the bytes.
On a capped volume of a separate machine, at 170,000 a second, maintenance wrote 12 to 16 MB within one second of each 30. That second had a p99 of 354, and the others 40 to 60. **A job is charged to the budget only after it has run,** so a large checkpoint is not spread out. That was a wrong reading: [the burst is a round of holes](the-number.md#the-stalls-read-again).

**Slow fsyncs.** A commit grew beyond 4 MiB only if it took under 64 ms, so fsyncs of 60 ms held a disk to 35 MB/s, and writes queued for a second. It may now take 64 ms longer than a small one.

## The stall

[Three runs of twelve](one-clock.md#at-full-length) had stood still for 1.5 to 3 s, 42 to 56 s after the load began. We suspected retention's discards. So we counted maintenance's system calls by the second, for 95 s at the fleet's rate for each disk.
**Nothing changes at that time:** no hole is punched, and truncations and removals stay at about one for each sealed file. The first generation cannot be free before 75 s.
That holds for this rate only. A disk that fills its files ten times as fast does punch holes, and [discarded those files](bugs/a-hole-keeps-a-journal-file-from-being-reused.md) from the 45th second on.

The probe alone, with the fleet's bytes for 70 s, met no stall either, in one run. On that day the VM's host took up to 73% of its time in bursts of minutes, which raised medians tenfold. So the host is the likely cause, **but no stall has been caught in the act.**
