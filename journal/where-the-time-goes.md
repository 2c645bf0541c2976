# Where the time goes at full size

2027-01-10. Current.

## The questions

One machine cannot carry Tidewater's 4.5 GB/s of replicas, so only separate machines can answer these:

1. At 1.5 GB/s on the fewest brokers that the target allows, 50 of four cores, what do the machines spend their time on, and what is the least that they could need?
2. Which brokers are the slowest, and why?
3. What breaks first under more load, a slow disk, moves and deaths?

## The method

50 brokers of four cores with two folders on one device, in ten racks; 50 generators of three cores; three controllers. 60,000 producers write events of 1 KiB to 20,000 partitions,
and 50 groups check each one. Retention keeps 60 s. Settings are the defaults, but for a repair grace of 30 s and fault injection. All figures are of single runs.

    hawser-bench scale-part HOSTS 3 --retention-seconds 60 --request-timeout-seconds 30 < orders.jsonl    # on each generator
    python3 testing/bench/machines/sample.py broker.pid 9100 NEIGHBOUR localhost:9094 > broker.jsonl      # on each broker
    python3 testing/bench/machines/tabulate.py calm=START+90,... *.jsonl

The phases follow each other on one cluster. In the bad day five replicas a second move, one disk is slow by 100 ms, a broker loses power, and a disk dies.
The machines are VMs on shared hosts, and their network is tunnelled through their own cores, at a higher priority than the broker's.

## Before the speed work: `b40d1411`

**It does not hold, even at a third of the rate. Nor does a broker that does nothing.** Waits are in ms. [All figures](results/where-the-time-goes/before.md) are kept.

| | a third | two thirds | whole, calm | whole, bad day |
|---|---|---|---|---|
| **The limit:** the load lasts, s | 30 | 30 | 90 | 180 |
| half of the generators had their last answer, s | 32.0 | 33.4 | 109 | 282 |
| 90% had | 32.4 | 34.3 | 120 | 299 |
| the last had | 32.4 | 34.6 | 157 | 301; four gave up |
| acknowledged a second | 500,000 | 973,000 | 1,357,000 | 1,265,000 |
| **The limit** for a request: on idle machines; with the echoes measured under this load | 11; 40 | 11; 45 | 11; 53 | 11; 54 |
| a request: the typical one | 161 | 291 | 582 | 553 |
| the slowest 1% | 1,401 | 12,059 | 67,109 | 130,023 |
| Produce inside a broker, mean: the median broker; 90%; the last | 123; 196; 289 | 186; 312; 429 | 236; 325; 465 | 234; 330; 377 |
| **The first 90% of brokers, cores of four:** Hawser computes | 1.13 | 1.37 | 1.42 | 1.29 |
| of that, sorting; journals | 0.20; 0.33 | 0.32; 0.31 | 0.40; 0.29 | 0.27; 0.25 |
| sending and receiving in the tunnel, and the kernel's threads | 1.13 | 1.29 | 1.36 | 1.41 |
| stolen by the host | 0.69 | 0.51 | 0.49 | 0.45 |
| idle | 1.05 | 0.83 | 0.73 | 0.85 |
| Hawser's threads that are waiting for a core | 1.0 | 1.8 | 2.2 | 1.8 |
| the device is busy, %; MB/s written; MB/s sent | 34; 66; 36 | 32; 120; 67 | 41; 173; 93 | 39; 154; 91 |
| waiting, the median broker: for an fsync; for a bare echo; from append to commit | 16; 17; 117 | 15; 19; 164 | 19; 23; 213 | 19; 23; 213 |
| **The last 10%:** cores stolen | 1.80 | 1.37 | 1.47 | 1.05 |
| their processors' time for fixed work, over the others' | 1.5 | 1.4 | 1.4 | 1.3 |
| the events that they lead, over the others' | 1.05 | 0.94 | 0.74 | 0.84 |

**How the limits were counted.** The load is open loop, so a phase cannot end before its last event is due. A request needs the linger of 5, two round trips and two fsyncs of about 1.
An idle round trip is 2. A broker's share needs 0.8 of a core, at the prototype's 26 µs for an event, and its device 106 MB/s.
Eight clusters of six [stubs](ceiling.md), each machine with the same share, had a p50 of 25 to 139 and a p99 of 210 to over 4,500. A stub has one thread.

**The machines were busy, and so they waited.** No link or device was full. But threads waited for a core longer than they ran, so each hand-off between threads cost milliseconds.
The helper of the fork and join waited eight times as long as it ran, with the broker's thread waiting for it. A commit took nine echoes, where it needs one and an fsync.
In one broker's profile, fresh pages for the page cache took 9% of the machine.

**The last ones were slower machines,** and did not have more work. The correlation of a broker's wait with its stolen time was 0.6 to 0.8. They kept their leaderships,
and each held up the partitions of its 14 peers. Their busiest producers waited for minutes.

**The slow disk was never called slow.** It was found stalled, and then recovered, about twenty times in two and a half minutes.

So: give each broker less to do (no sorting, fewer hand-offs, no fresh pages), and move leaders off a broker that is short of cores.

**Weak points.** The generators' own lag had a p99 of 57 to 108. Some began the bad day up to 59 s late, so the faults met less than the whole load. The four that gave up left their events unchecked,
and are left out of that column. Histograms were rounded to two digits.

## After it: `02be78cc`

That commit has [sorting on demand](sorting-on-demand.md), [one timetable](one-clock.md), [cheaper](blocks.md) [requests](lean-requests.md), [admission by connection](admission-by-connection.md) and [balancing by traffic](balance-by-traffic.md).
It ran on a new set of machines, and `b40d1411` ran after it on the same ones.

**It still does not hold, and at this size it is hardly better.** A broker writes two fifths less and computes a tenth less. The p99 is the same, and the last generator finished later.
All figures are kept, of [the new](results/where-the-time-goes/after.md) and [the old](results/where-the-time-goes/before-again.md).

| | a third | two thirds | whole, calm | `b40d1411`, calm | whole, bad day |
|---|---|---|---|---|---|
| **The limit:** the load lasts, s | 30 | 30 | 90 | 90 | 180 |
| half of the generators had their last answer, s | 30.9 | 35.5 | 111 | 122 | 206 |
| 90% had | 31.0 | 36.8 | 171 | 128 | 230 |
| the last had | 31.4 | 37.4 | 177 | 134 | 241 |
| acknowledged a second | 501,000 | 987,000 | 1,434,000 | 1,431,000 | 1,471,000 |
| **The limit** for a request: on idle machines; with the echoes under this load | 13; 29 | 13; 51 | 13; 70 | 13; 50 | 13; 59 |
| a request: the typical one | 80 | 180 | 311 | 422 | 251 |
| the slowest 1% | 1,204 | 10,027 | 49,021 | 51,905 | 56,099 |
| Produce inside a broker, mean: the median broker; 90%; the last | 59; 99; 157 | 127; 201; 418 | 173; 255; 529 | 201; 271; 354 | 151; 192; 378 |
| **The first 90% of brokers, cores of four:** Hawser computes | 0.96 | 1.24 | 1.33 | 1.47 | 1.16 |
| of that, maintenance; journals | 0.02; 0.35 | 0.03; 0.45 | 0.05; 0.43 | 0.39; 0.29 | 0.05; 0.27 |
| sending and receiving in the tunnel, and the kernel's threads | 1.28 | 1.37 | 1.44 | 1.40 | 1.45 |
| stolen by the host | 0.48 | 0.46 | 0.45 | 0.42 | 0.38 |
| idle | 1.26 | 0.92 | 0.77 | 0.71 | 1.00 |
| Hawser's threads that are waiting for a core | 0.7 | 1.2 | 1.5 | 2.3 | 1.3 |
| the device is busy, %; MB/s written; MB/s sent | 34; 45; 36 | 31; 77; 70 | 33; 110; 102 | 41; 181; 98 | 30; 101; 93 |
| waiting, the median broker: for an fsync; for a bare echo; from append to commit | 10; 11; 57 | 14; 22; 119 | 16; 32; 161 | 16; 22; 180 | 15; 26; 138 |
| **The last 10%:** cores stolen | 1.11 | 1.53 | 1.52 | 1.53 | 1.04 |
| their processors' time for fixed work, over the others' | 1.6 | 1.4 | 1.4 | 1.5 | 1.6 |
| the events that they lead, over the others' | 1.05 | 0.79 | 0.56 | 0.57 | 0.85 |

An idle round trip was 3 here. At a third and at two thirds, `b40d1411` had a p50 of 91 and 151, and a p99 of 1,106 and 7,700. Some of its generators began up to 45 s late,
and some began the new code's bad day 77 s late. Both made the load lighter. All 50 generators checked every event of these phases. Six had not finished a last one, a stampede, when we stopped.

## What stands in the way

- **The tail is a few starved machines, and we still give them a full share.** The last tenth lose 1.5 cores to their hosts, and their processors are slower by half. They acknowledge little more than half as much as the others,
  so their producers' queues grow for as long as the load lasts. That is the p99 of 49 s, while nine brokers in ten average under 255 ms. The detector now marked disks of ten brokers as slow.
  But a broker without leaders keeps up, is cleared within seconds, and gets them all back. **Leaders should be shared out by what a broker has shown that it can take.** That was not built.
- **The typical request is four times the limit, and waits.** A commit takes five echoes, where it needs one and an fsync. It waits for the slower of two followers, over links that carry 100 MB/s,
  and for threads that wait for a core about as long as they run. We did not time those parts separately: that needs a probe of each stage that works across machines.
- **The journals took back two fifths of what sorting saved:** 0.29 to 0.43 of a core. It fell to 0.27 in the bad day, by when files were being reused. So we suspect new files, whose extents must be converted and whose pages allocated.
- **The slow disk is now found,** within a second of its first stall. But it was cleared three times in two and a half minutes, and each time stalled again.
- **These machines cannot show 100 ms on 50 brokers.** The tunnel takes more CPU than Hawser does, and a bare echo's p99 is 116. [150 brokers](many-machines.md) have met it on quieter hosts, with a third of this load each.
