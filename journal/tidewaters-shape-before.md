# Where the time goes in Tidewater's shape, before the speed work

2027-01-10. Current as a baseline. The product is `a4ebb887`, whose path of a write is that of `885b8202`.

**The problem.** On one machine, 15 and 30 brokers of twelve disks had p99s of 72 to 270 ms, where six of two had 11. We did not know what they waited for, nor how much of it was the generator or the host.

**The outcome.** These shapes have two states, and each lasts.

- **While cores are to spare, peers cost time and disks cost cores.** 15 and 30 brokers of twelve disks then have p99s of 18 and 25 ms, where the limit is 6 to 8. From 5 peers to 14, a request's flight grows from 3 ms to 8. From two disks to twelve, an event's CPU grows by a fifth to a quarter.
- **Once the machine is full, the p99 is 55 to 127 ms, and stays so.** In every such run whose threads we read, the brokers had handed their sockets to network threads, which take five cores more. 30 x 12 was in that state in five runs of six, and for all of a run of two minutes.
- **Files of the default size do not fit in memory.** 180 disks took 40 GB within 15 s. So the table has journal files of 4 MiB.
- **The generator does not make the tail,** though on a full machine it adds to it: it sent the slowest 1% up to 20 ms late, of their 126. [Giving it priority](#the-generator) made the p99 worse, so it is unchanged.

## The method

    HAWSER_BIN=path/to/hawser hawser-bench account 6x2,6x12,15x2,15x12,30x12 --systems hawser \
        --warm-up 5 --seconds 12 --set storage.journal_file_bytes=4MiB
    hawser-bench account --systems stub --warm-up 5 --seconds 12

One VM of 32 AMD EPYC cores and 64 GiB runs the brokers, three controllers and the generator. Disks are folders in memory. A broker gets 10,000 events a second, and 5,000 where there are 30. Retention keeps 8 s. `account` now also ends segments at 30 s of age, which only the run of 120 s was long enough to meet.
All figures are of single runs, and times are in ms. Touch a new VM's memory once beforehand, since its host backs each page at the first use. [The tables as printed](results/tidewaters-shape-before.md) are kept.

| figure | how it is counted |
|---|---|
| the limit | The linger, two echoes (client to leader, leader to follower) and one fsync. Probes time a bare echo and a bare fsync on the same machine while the load runs. For the p99 it is the whole linger of 5 and the probes' p99s |
| the stub | The measured limit: see [below](#the-fair-stub) |
| linger; held; sent late; in flight | The generator notes these for every event, and they add up to its wait. *Held* is behind five requests in flight. *Sent late* is the generator's own lag, of which 0.3 to 0.5 is its tick of 1 ms |
| a commit; before it | The brokers' own histograms: from a batch's append until it commits, and from reading its request until that append |
| computing; for a core | **Estimates.** From `/proc/PID/task/*/schedstat`: the mean running and waiting time of four steps of a broker's thread and one turn of a journal's, which is the path of a commit |
| the rest | What is left of the commit. While cores are to spare, it is the wait for the timetable. On a full machine it is mostly queues that the means miss: with the timetable off, and the generator favoured, 15 x 12 filled the machine and this was 18 ms. Computing fills a round that would have been waited out anyway, so less computing alone would not gain its whole part |
| the host | The time stolen, over the time that was wanted; and how late a sleeping probe woke without having waited for a core |

`/proc/stat` is no use for busy time here. It showed 2.6 cores where the threads had run for 11.8, since Linux samples at its ticks and the timetable keeps step with them.

## The table

| brokers x disks | 6 x 2 | 6 x 12 | 15 x 2 | 15 x 12 | 30 x 12 | 15 x 12, files of 64 MiB, 8 s | 30 x 12, a full machine, 120 s |
|---|---|---|---|---|---|---|---|
| events a second; peers | 60,000; 5 | 60,000; 5 | 150,000; 14 | 150,000; 14 | 150,000; 12.4 | 149,000; 14 | 150,000; 19.2 at the end |
| **the limit:** typical; p99 | 5.1; 5.8 | 5.1; 5.5 | 4.9; 5.6 | 4.9; 6.4 | 5.0; 8.3 | 4.8; 10.5 | 4.2; 9.8 |
| **the stub:** p50; p99, in its best run | 5.5; 6.8 | 5.5; 8.6 | 5.5; 9.5 | 5.6; 9.9 | 5.8; 14.1 | 5.6; 9.9 | 5.8; 14.1 |
| **the wait:** p50; p99 | 8.3; 13.6 | 9.7; 29.8 | 12.9; 23.4 | 12.8; 18.2 | 13.9; 24.7 | 24.6; 115 | 41.5; 107 |
| the p99 of the median second; of the worst | 11.6; 46 | 12.6; 52 | 19.6; 30 | 17.9; 20 | 24.3; 29 | 47; 168 | 92; 185 |
| **the typical event:** linger; sent late; in flight | 4.8; 0.4; 3.0 | 4.8; 0.3; 4.6 | 4.7; 0.3; 7.9 | 4.7; 0.3; 7.8 | 4.6; 0.4; 8.8 | 4.3; 0.8; 19.5 | 3.9; 4.3; 32.9 |
| in the broker, mean: for a round; the commit; the answer | 0.2; 2.7; 0.3 | 0.2; 4.2; 0.2 | 1.8; 5.6; 0.4 | 1.8; 5.3; 0.5 | 1.4; 6.8; 0.5 | 2.4; 16.4; 2.9 | 3.1; 22.8; 4.1 |
| **of the commit:** echo and fsync | 0.06 | 0.05 | 0.03 | 0.04 | 0.03 | 0.03 | 0.03 |
| computing | 1.4 | 1.4 | 3.4 | 3.5 | 2.0 | 2.9 | 3.1 |
| waiting for a core | 0.01 | 0.01 | 0.02 | 0.4 | 1.6 | 2.6 | 5.9 |
| the rest, which in the first five is the timetable | 1.2 | 2.7 | 2.2 | 1.4 | 3.1 | 10.9 | 13.8 |
| **cores running:** all of the brokers; the generator | 4.8; 1.7 | 5.7; 1.7 | 9.4; 2.8 | 11.7; 2.8 | 20.5; 3.6 | 20.7; 3.9 | 23.2; 3.9 |
| broker threads: running; waiting for a core | 3.7; 0.03 | 3.8; 0.02 | 7.4; 0.01 | 7.6; 0.3 | 12.1; 7.2 | 5.9; 4.3 | 8.9; 15.7 |
| journal threads: the same | 0.8; 0 | 1.6; 0.03 | 1.4; 0.1 | 3.5; 11.0 | 6.2; 38.1 | 4.5; 24.6 | 6.9; 47.2 |
| maintenance threads: the same | 0.25; 0 | 0.24; 0 | 0.55; 0.01 | 0.6; 0.05 | 2.1; 1.1 | 4.4; 4.5 | 1.3; 2.8 |
| network threads: the same | | | | | | 5.9; 5.3 | 5.8; 15.2 |
| an event's CPU, µs; wake-ups | 80; 0.26 | 97; 0.48 | 63; 0.14 | 78; 0.39 | 137; 0.87 | 141; 0.56 | 156; 1.1 |
| **the slowest 1%:** linger; held; sent late; in flight | 4.4; 0.2; 0.4; 19 | 4.1; 0.6; 0.7; 34 | 4.5; 0; 0.5; 22 | 4.8; 0; 0.7; 14 | 4.6; 0; 1.2; 22 | 2.8; 16; 3.3; 118 | 3.6; 4.3; 20; 98 |
| of those, % in one second; at one broker | 56; 25 | 81; 23 | 37; 12 | 17; 12 | 26; 9 | 99; 19 | 11; 6 |
| the generator's lag, p99 | 1.1 | 1.0 | 1.2 | 1.2 | 2.9 | 8.6 | 22.9 |
| a probe's p99: late for the host; for a core | 0.3; 0 | 0.3; 0 | 0.3; 0.1 | 0.4; 0.5 | 0.6; 2.0 | 1.4; 3.9 | 1.7; 4.2 |
| stolen, % | 4.8 | 1.7 | 0.8 | 2.1 | 1.8 | 8.0 | 7.9 |
| files at their largest, GB | 3 | 6 | 8 | 15 | 20 | 40 | 36 |

With files of 64 MiB and a calm host, for 15 s, 6 x 2 had a p50 of 7.7 and a p99 of 9.9 on 3.7 cores; 6 x 12 had 9.6 and 11.8 on 6.9, of which maintenance took 2.2; and 15 x 2 had 12.7 and 16.6 on 9.2.
15 x 12 filled a tmpfs of 32 GiB within 20 s. We have no run of 30 x 12 with those files, which need more memory than this machine has.

## Why the slowest were slowest

No run had a slow broker: the worst one had at most three times its even share of the slowest 1%.

| shape | the slowest 1% |
|---|---|
| 15 x 12 and 30 x 12 | Are spread over all seconds, and take two to three times the typical flight. All journals wake at the same instant of each beat, so they queue for cores even while the machine is half idle on average. A write that misses a round waits for the next, which is 4 ms later |
| 6 x 2, 6 x 12, 15 x 2 | Fall in a few seconds, in which the host stole no more than in others, and the probes' p99 stayed under 0.5 ms. So these are the cluster's own bursts. This table does not say which. The runs with files of 64 MiB had none |
| 30 x 12, a full machine | Are spread over all seconds and brokers. Some 90 threads are waiting for a core at any time. The balancer also takes the peers from 12 to 19 |
| 15 x 12, files of 64 MiB | Fall in one second, in which the host stole less than in the median one. Maintenance takes 4.4 cores, and the brokers hand their sockets to network threads, which take 5.9 more. A busy producer then waits behind its five requests in flight |

**The host's share** of the p99, if each of four hand-offs met a probe's p99, is 1 to 2.5 ms while cores are to spare, and 6 to 7 of the 110 on a full machine.
But the host may also decide the state. 30 x 12 had cores to spare only in the run with the least stolen, 1.8%, though 2.2% was enough to fill the machine. With 21% stolen, even 15 x 2 took up network threads, and had a p99 of 37 on 16 cores.

## The generator

Its threads wait for cores as the brokers' do. So we gave those that drive producers a niceness of -20 (`7d7233d1`, since reverted), and ran 30 x 12 for 8 s, in turns:

| | its lag, p99 | the slowest 1% were sent late by | a commit, mean | the wait, p99 |
|---|---|---|---|---|
| as it is | 11.3, 9.0 | 6.7, 4.9 | 15.6, 12.8 | 62, 55 |
| favoured | 2.6, 2.0, 2.5 | 0.4, 0.3, 0.3 | 25.7, 25.3, 27.9 | 111, 118, 121 |

It then wakes nearly three times as often, and takes 0.9 of a core more from a full machine. The wait only moves into the brokers, and grows. An event costs it 19 to 28 µs. We did not try to lower that.

## The fair stub

`hawser-bench stub` had no disk, and in [Tidewater whole](tidewater.md) it ran in clusters of six. Now it has the load's partitions, 14 peers and as many folders as the brokers. It answers once all three copies are fsynced, and does nothing else.
Each folder has one file of 4 MiB that is written round and round, so an fsync saves no metadata. A folder has a thread of its own, unless its fsync is quicker than a hand-off, as in memory.
Its peers are its neighbours on a ring, which matches the controller's number and not its choice. It makes no moves and survives no fault.

| p99 (% stolen) | 6 x 2 | 6 x 12 | 15 x 2 | 15 x 12 | 30 x 12 |
|---|---|---|---|---|---|
| each run | 6.8 (3), 10.2 (21) | 8.6 (11), 12.5 (21) | 9.5 (13), 31 (34) | 9.9 (15), 15.5 (21) | 25 (25), 17.9 (22), 14.1 (12) |
| with a batching interval of 0.5 ms | | | | 13.4 (20) | 22 (30) |
| cores, without one | 3.8 | 3.8 | 10.1 | 10.3 | 14.4 |

**Nearly all of its runs met a disturbed host,** so the true limit lies between these and the counted one. It wakes for every arrival, so it shows the least wait, and not the least CPU.

## The question for separate machines

One machine cannot say what a real network and twelve folders on a real device add, since there the brokers share their cores and an fsync is free. So: **on 30 brokers of four cores with twelve folders each, at Tidewater's 10,000 events a second for each, is the new build's p99 at most half of `885b8202`'s, and within twice the stub's, calm and through the bad day?**

30 is the smallest size at which a broker's 14 peers are not nearly all the others. With 15 generators and three controllers, three turns of each system take 22 minutes:

    python3 testing/bench/machines/tidewater.py --me ... --brokers ... --generators ... --controllers ... --start ... \
        --systems new=...,old=...,stub --turns 3 --brisk --kill --set controller.repair_grace=15s \
        --stub-intervals-us 1000,0,500 --bench ... --data ... --out ... warm-up,15,10000 calm,40,10000 bad-day,60,10000

A bad day of one minute gives each fault ten times its weight, so read the p99 of its median second too. The broker is killed, since after a power cut a thirtieth of the producers could wait out their 30 s, and would set the p99 of any build.

## Wrong guesses

- **That the generator made the tail,** since its lag was 10 to 39 ms in the worst runs. Its lag follows the queue for cores, and the brokers' threads wait in the same queue several times for each write.
- **That the p99s of over 100 were only a cluster's start,** while its files grow. We believed that until the run of two minutes.
- **That twelve disks are what slows 15 brokers.** With cores to spare, 15 x 2 and 15 x 12 have the same median.
- **That a retention of 8 s bounds the files.** A disk keeps its open file, its next and its reserve whatever the retention is.
