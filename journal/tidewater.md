# Tidewater whole

2027-01-10. Current.

## The questions

One machine cannot carry 4.5 GB/s of replicas, so only separate machines can answer these:

1. On six brokers of four cores, how large a share of Tidewater does one broker carry within 100 ms, through the bad day? That gives the fewest brokers.
2. Do that many carry 1.5 GB/s for ten minutes within a p99 of 100 ms, with no partition stalled for over 3 s, while replicas move, a disk is slow, a disk dies, a broker loses power and every producer reconnects?
3. How long is it until there are three replicas again?

**It carries the load through the bad day, and misses the p99 by three times.** All 900 million events were read once, in order. No partition stalled for 3 s. The p99 was 317 ms, where the stub's was about 60. It was 305 before any fault was staged.
All figures are of single runs, and waits are in ms.

## The method

    python3 testing/bench/machines/tidewater.py --me ... --brokers ... --generators ... --controllers ... --start ... \
        --systems hawser=./hawser --disks 2 warm-up,70,10000 bad-day,600,10000

150 brokers of four cores in ten racks, 75 generators of three cores, and three controllers. 60,000 producers write events of 1 KiB to 19,950 partitions, and 75 groups check each one.
Retention keeps 60 s. Settings are the defaults, but for fault injection. Producers wait 30 s for an answer, as stock clients do.
The machines are VMs on shared hosts, which we did not pick, and their network is tunnelled through their own cores.

**A broker has two folders, where Tidewater's has twelve disks.** A VM has one device, and twelve folders on it fail the rehearsal. So the disk that dies, and the slow one, each hold 200 replicas and not 35.

## The rehearsal

Six brokers with 10,000 events a second each, which is the share of 150, unless the row says otherwise.

| build, machines | folders | p50 | p99 | |
|---|---|---|---|---|
| `6abfa754`, as they came | 12 | 47 | 196 | The journals took 0.8 of a core, and sent the device 3.3 bytes for a byte |
| | 2 | 24 | 272 | The generators' own lag had a p99 of 63. In the brokers, 0.1% of writes took over 100 |
| `6abfa754`, the quietest 12 of 24 | the stub | 12 | 34 | |
| | 2 | 22, 25 | **81, 90** | The only rows that pass |
| 15,000 each; 20,000 | 2 | 30; 37 | 152; 146 | So no fewer than 150 brokers |
| about `f9f87fdc`, the same | 12 | 34 | 181 | 1.9 bytes for a byte. A host took 1.7 cores |

**The bad day never passed on six machines,** and we went on for the calm rows alone. It ran twice, with twelve folders:

- At `6abfa754` the p99 was 72 s. The slow disk had left the ISRs and counted as stalled, so when a broker lost power, the partitions on both refused writes until the load ended, two minutes later. That is fixed in `f9f87fdc`.
- With the fix, no partition stalled for over 2.2 s. But the p99 was 15 s, since some of the dead broker's producers waited out their 30 s, and they are a sixth of all. The hosts also took 1.7 of the median broker's four cores, and the p50 was 138.

Twelve journals on four cores made 2,800 group commits a second. Disks that outnumber the cores now commit together, and less often (`4b789e10`). Produce took 35 ms in the broker before. With a commit every 8 ms it took 22 if the disks went together and 29 in four turns, and every 16 ms in two turns 24.

## The whole, at `7a62d512`

| | events a second | p50 | p99 | p99.9 | longest wait | longest stall of a partition | the generators' own lag, p99 |
|---|---|---|---|---|---|---|---|
| 25 clusters of six stubs, 30 s | 1,500,000 | 10 to 20 | 34 to 167; the median 61 | | | | |
| 70 s, while five replicas a second move | 1,500,009 | 42 | 305 | 700 | 3,260 | 1,829 | 67 |
| **the bad day, 600 s** | **1,500,010** | **49** | **317** | 958 | 30,409 | **2,883** | 97 |

![The p99 of each second of the bad day](results/tidewater/bad-day-by-second.svg)

| second | what happened | three replicas again |
|---|---|---|
| 0 | Every producer reconnects. A disk turns slow by 100 ms, and is marked 3 s later | After the grace of five minutes, and 5 s more |
| 120 | A disk dies. 15 partitions are under min ISR in one sample, of one every 2 s | In 9 s |
| 180 | A broker loses power. 18 partitions are under min ISR in one sample | After the grace, and 4 s more |
| throughout | 3,000 moves | |

A replica held only a minute or two of data, so those repairs say little about large ones. **At no time in the ten minutes were all replicas in sync.** From the warm-up on, the detector also marked disks of eleven other brokers, 24 times, and one of those was out from second 386 until the load ended.
[The controller's events](results/tidewater/controller-events.txt) and [all figures](results/tidewater/whole.md) are kept.

**Some producers waited 30 s.** Those that had five requests in flight to the broker that lost power sent it nothing more, so no reset told them. Their partitions had new leaders at once. Java waits as long, [with Kafka too](bugs/generator-waits-twice-for-a-frozen-broker.md).

## What stands in the way

| the bad day | the median broker | the slowest tenth |
|---|---|---|
| Produce inside the broker, mean | 36 | 58 |
| of those, over 100 ms | 2.4% | 10% |
| a bare echo: median; p99 | 5.5; 30 | 12; 89 |
| cores of four: Hawser; the tunnel and the kernel; stolen; idle | 0.68; 1.45; 0.17; 1.6 | 0.81; 1.3; 0.66; 1.2 |

- **The faults are not the cause.** Partitions that no staged fault touched had a p99 of 315.
- **A write crosses three links and waits for three brokers,** so about three in ten partitions have a replica on the slowest tenth. On those, a bare echo's p99 is 89. They are rarely slow enough for the detector, which looks for a mean of several times the peers'.
- **The stub's figure flatters the machines.** It has two peers and no disk, where a broker has 14, and more as replicas move to random brokers. Six brokers on picked machines took 2.5 times its p99, and these 150 take five times. We did not separate the peers from the machines.
- **Rounds lengthen with the peers.** A broker's steps fell from 620 to 410 a second as the moves added peers, and the p50 rose from 42 to 49.
- **Single producers' waits of seconds** were [in the tunnels](the-number.md#the-stalls-read-again).

An earlier design had a p99 of 71 on [another 150 machines](many-machines.md), for 45 s, where a bare echo's p99 was 9 and not 30. We did not run it or `ea781db6` on these, so **we cannot say that today's build is better or worse at this size.**

## Wrong guesses

- **VMs of eight cores, with the broker confined to four,** were to leave the tunnel cores of its own. The hosts took as much from them. At 130,000 and 200,000 a second `6abfa754` had p99s of 111, 113 and of 124, 120; `ea781db6` had 154, 107 and 239, 279. The option is in `3dc2ad28`.
- **One of those runs was void:** a broker started 37 s late, and the topic was created without it.
