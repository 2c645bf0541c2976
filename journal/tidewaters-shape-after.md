# Where the time goes in Tidewater's shape, after the speed work

2027-01-10. Current. It measures [shared journal threads and stretched rounds](tidewaters-shape.md), [fewer peers](what-a-peer-costs.md) and [fewer bursts](bursts.md) together, as `7001bc96`.
[The lines as printed](results/tidewaters-shape-after.md) are kept. Waits are in ms.

**Twelve disks now cost about what two do, and 15 brokers take a fifth less CPU. Most targets are missed.** The fleet had become dearer, which [a later change](#an-alarm-for-each-turn) took back.

| target | old | new | |
|---|---|---|---|
| 15 x 12: a third of the p99 | 28, 21, 19 | 21, 20, 20 | **Missed.** The linger alone is 5, and the stub's p99 is 10 |
| two thirds of the cores | 13.7, 13.1, 12.2 | 11.4, 10.2, 10.3 | **Missed:** 0.79 |
| 30 x 12: a third of the p99 | 33, 36, 29 | 42, 24, 22 | **Missed:** 0.71. The host stole 8.8% in the run of 42. The stub's is 14 |
| two thirds of the cores | 21.6, 21.5, 20.8 | 17.8, 20.0, 19.4 | **Missed:** 0.90 |
| Twelve disks cost a quarter more than two at most: the cores of 15 x 2, for 20 s | 10.2, 10.2, 9.1 | 11.3, 9.0, 10.2 | **Met:** 1.01 times, from 1.28 |
| 150 brokers: twice the rate within 100 ms. The p99 at 15,000 a second, for 4 s | 51, 62, 56 | 86, 73, 91 | **Missed,** and worse at this rate |
| at 21,000 | 156, 187, 201 | 151, 96, 116 | One run of three passes, at 1.4 times |
| Separate machines: within twice the stub, and 100 ms | | | **Not decided:** see [below](#separate-machines) |
| Cloud volumes: 190,000 a second for ten minutes | | p99 17 | **Met** in [one run](bursts.md), before the threads were shared. The old miss was the machine's |
| Three brokers of eight cores: 300,000 a second | 108 to 258 | 100 to 144 | **Missed** [narrowly](bursts.md#large-brokers), in short runs before the threads were shared |
| The fleet: no longer wait, for 15 s. The p50 | 12.5, 12.3, 12.6 | 13.4, 13.3, 13.0 | **Missed.** The p99 fell from 24 or 25 to between 22 and 24 |
| and 0.77 of the cores, which is `ea781db6`'s | 6.7, 6.7, 6.9 | 7.2, 7.7, 7.4 | **Missed,** and a tenth worse |

| what it costs | old | new |
|---|---|---|
| A lone client: p50; p99 | 2.6, 2.2, 2.2; 4.3, 3.6, 3.7 | 2.3, 2.7, 2.5; 5.3, 4.4, 4.3 |
| Large batches at 250 MB/s in memory: p99; cores | 57, 57, 56; 1.7 | 60, 60, 59; 1.9 to 2.0 |
| Volumes of 300 operations a second: p99 | 77, 73, 79 | 75, 79, 71 |
| 150 idle brokers: cores | 2.1, 2.1, 1.9 | 2.4, 2.3, 2.2 |

The old build is `885b8202`, so these also have the cost of [level 7's fixes](cost-of-level-7.md). We did not trace the idle cluster's rise, nor that of large batches.

## An alarm for each turn

The pool kept one alarm. The fleet's four folders take turns, so the thread that woke for one had to wake another just to set the next. In `07de5d42` a thread that goes to sleep takes the next beat that has no alarm.
These turns had another VM, and the other rows were not run again:

| | `885b8202` | `07de5d42` |
|---|---|---|
| The fleet: p50 | 12.4, 12.2, 12.7 | 12.2, 12.7, 12.7 |
| p99 | 24, 27, 36 | 31, 23, 26 |
| cores | 6.7, 6.3, 6.6 | 6.3, 6.8, 6.9 |
| Large batches: p99; cores | 56, 56, 58; 1.6, 1.5, 1.8 | 56, 57, 56; 1.6, 1.6, 1.7 |

So the fleet is as it was, within the spread, and still far from `ea781db6`'s CPU. Large batches have no beats, so their rise above may have been chance.

## The method

`testing/bench/shapes.sh`, three turns each on a VM of 32 cores that ran nothing else. 15 x 12 and 30 x 12 ran for two minutes at 150,000 events a second, with disks in memory.
**Their journal files had 4 MiB,** since those of the default size do not fit. With the default, 15 x 12 ran for 8 s: p99s of 21, 20, 19 on 15.0, 14.0, 12.7 cores before, and 23, 19, 23 on 12.7, 10.4, 11.4 now.
So the p99s of 72 to 270 that set the targets do not show on a calm machine whose memory has been touched.

## Where the time goes now

| cores, the median run | 15 x 12: old; new | 30 x 12: old; new |
|---|---|---|
| the brokers' threads | 7.6; 7.5 | 13.1; 13.6 |
| the journals' | 4.0; 2.0 | 7.0; 4.4 |
| maintenance | 0.6; 0.6 | 0.9; 0.9 |
| a broker's peers after two minutes | 14; 14 | 19.4; 12.8 |

The split of a write was taken once, on another VM **whose host stole a sixth to a quarter,** so it cannot be set beside [the one from before](tidewaters-shape-before.md#the-table).

| | 6 x 12 | 15 x 12 | 30 x 12 |
|---|---|---|---|
| the limit: typical; p99 | 5.1; 6.3 | 5.0; 11.5 | 5.0; 12.2 |
| the wait: p50; p99 | 10.8; 14.5 | 22.8; 39.7 | 27.6; 50.2 |
| a commit: computing; for a core; the timetable and the host | 1.4; 0; 3.1 | 3.9; 1.5; 6.8 | 5.3; 2.8; 8.6 |
| journal threads: cores running; waiting | 1.4; 0 | 2.7; 1.4 | 3.1; 2.5 |
| stolen, % | 8 | 23 | 17 |

The slowest 1% were spread over all brokers, and their time was in flight, not in the generator.

## Separate machines

[The question](tidewaters-shape-before.md#the-question-for-separate-machines) got no answer, because **the stub's p99 was 541 to 868.** Thirty brokers of four cores, each with twelve folders on one device, took 300,000 events a second. Every event of every turn was checked.

| three turns | calm: p50 | p99 | the bad day: p99 | its longest stall | the median broker's cores |
|---|---|---|---|---|---|
| new | 52, 46, 47 | 313, 393, 975 | 395, 483, 1,114 | 4,936, 1,247, 1,950 | 1.08, 1.09, 1.03 |
| `885b8202` | 54, 52, 49 | 365, 754, 897 | 549, 432, 1,188 | 1,614, 1,332, 5,557 | 1.13, 1.11, 1.03 |
| the stub | 30, 35, 27 | 868, 651, 541 | | | 0.75, 0.86, 0.79 |

The turns differ more than the builds. In the second, a tenth of the machines had a bare echo's p99 of over 170, and the generators' own lag had a p99 of 59 to 95 throughout. The p99 was not halved, so the 150 did not run. The stalls of five seconds, one on each build, are not traced.

**Shared threads did not act there.** The journals' threads ran for 0.39 of a core and waited for 2.4, with 1.3 cores idle, much as before. A commit that waits for a core looks like one that waits for its device, so each disk kept its own thread.
The next step is to take a commit's time without that wait, and to wake no more threads than there are cores.
