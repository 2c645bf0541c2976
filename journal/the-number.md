# The number, on six machines

2027-01-10. Current.

## The questions

On one machine all brokers share a device and the generator's cores, so only separate machines can answer these:

1. What is the highest rate that six brokers of four cores hold within a p99 of 100 ms, with retention deleting, on fast disks and on cloud volumes? How does it compare with `ea781db6`'s and Kafka's?
2. What limits a broker at that rate?
3. What does it cost to span three zones, 2 ms apart, and to lose one?

**The number is not established: no system held any rate three times within 100 ms.** The best that `535723fe` held for two minutes was 130,000 a second on fast disks and 120,000 on cloud volumes, each in one run of two, and neither for ten minutes.
`ea781db6` held 80,000, in two runs of three and in one of three. Kafka missed even at 12,000. The hosts took two of a broker's four cores in bursts, in every run. Waits are in ms, and [all runs](results/the-number/runs.txt) are kept.

## The method

    python3 testing/bench/machines/turns.py --me ... --brokers ... --generators ... --start ... \
        new,./new,120,130000+170000 old,./old,120,80000 kafka,jars,120,12000

Each kind of disk had six brokers and six generators, all Zen 5 VMs of four cores, whose network is tunnelled through those cores. Three generators also ran the controllers. A broker had one disk, and retention kept 45 s.
Hawser had its defaults. Kafka 4.4 had the scorecard's tuning and 100 s of warm-up. Every acknowledged event was checked.
**We chose the machines:** the quietest 24 of 42 by a probe of 20 s, and later the quietest ten of 22 more. An hour on, they were as noisy as any.

## The turns

A run lasted two minutes. Where a turn has two rates, the higher followed on the same cluster. The first turn's rates were too high for all, so we lowered them.

| fast disks | events a second | p50 | p99 | µs an event | device bytes for a byte |
|---|---|---|---|---|---|
| `535723fe` | 130,000 | 22, 20 | **3,031**, 78 | 43 | 1.26 |
| | 170,000 | 27, 24 | 115, 201 | 37 | 1.22 |
| | 200,000; 240,000 | 32; 42 | 141; 234 | 33; 30 | 1.20; 1.17 |
| `ea781db6` | 80,000 | 24, 20, 23 | 226, 91, 72 | 65 | 2.45 |
| | 140,000; 180,000 | 39; 51 | 2,966; 420 | 49; 43 | 2.31; 2.23 |
| Kafka | 12,000 | 18, 16 | 272, 131 | 620 | 1.11 |
| | 25,000 | 22 | 229 | 323 | 1.15 |

| cloud volumes | events a second | p50 | p99 | µs an event | device bytes for a byte |
|---|---|---|---|---|---|
| `535723fe` | 120,000 | 22, 21 | 102, 89 | 45 | 1.25 |
| | 150,000 | 24, 23 | 161, 137 | 39 | 1.23 |
| | 170,000; 190,000 | 24; 29 | 157; 162 | 37; 35 | 1.21; 1.20 |
| `ea781db6` | 80,000 | 22, 23, 20 | 132, 190, 74 | 66 | 2.38 |
| | 120,000; 150,000 | 31; 32 | 194; 1,647 | 49; 41 | 1.92; 1.63 |
| Kafka | 12,000 | 16, 13 | 334, 133 | 630 | 1.19 |
| | 25,000 | 23 | 360 | 324 | 1.15 |

One run of ten minutes followed on each kind of disk. Both kept up, with every event checked, and **both missed 100 ms.**

| `535723fe` | events a second | requests | p50 | p99 | p99.9 | longest stall | the worst broker's worst minute | each minute's median second: p99 |
|---|---|---|---|---|---|---|---|---|
| fast disks | 130,000 | 70,000 | 24 | 134 | 330 | 844 | 393 | 40 to 84 |
| cloud volumes | 120,000 | 66,000 | 22 | 120 | 259 | 895 | 840 | 43 to 121 |

The brokers took under six cores together and at most 250 MB each, and the generators' lag had a p99 under 5. No fault was staged, yet ISRs shrank in both runs, and 2,500 and 687 writes were [answered as in doubt](#the-stalls-read-again) and retried.

**The run with 3,031 is not traced to its end.** A broker that lost two cores had just been marked slow. Then some producers fell up to 8 s behind, twice. Meanwhile the brokers that led answered in 11 to 17 ms
and admission held nothing back, and one broker's intake dipped and then surged. So the queue was before that broker read its sockets: in it, in a tunnel or in a generator.

## In a quiet quarter of an hour

Steps of 15 s on the fast disks, and of 10 for the stub. They are too short to count as rates.

| p50; p99 | 100,000 | 180,000 | 220,000 | 260,000 | 300,000 |
|---|---|---|---|---|---|
| the stub, which stores nothing | 10; 42 | 12; 27 at 200,000 | | | 15; 95 |
| `7c60230f` | 19; 43 | 25; 72 | 31; 79 | 47; 144 | 50; 164 |
| `ea781db6` | 23; 57 | 38; 94 | 48; 118 | 71; 186 | 83; 199 |

So twice `ea781db6`'s rate is beyond even the stub here. Kafka's best step within 100 ms was 30,000, with 89.

## What limits a broker

At 220,000 a broker takes one core, the tunnel and the kernel 1.35, and 1.5 are idle. Its device is busy for 29% of the time. A commit takes 21 ms: a peer link's round trip under load is 7 to 10,
a write until it is fsynced 4.5, and the rest is between our threads, which wait for a core a third to a half as long as they run. TCP's window was full in 1 to 5% of samples.

## Three zones

`67e039aa`, with 2 ms added to the machines' own round trip of 2 between zones. A zone is two brokers and a controller. Single runs.

| | p50 | p99 | longest stall |
|---|---|---|---|
| calm, 15 s at 140,000 | 29 | 57 | |
| 90 s at 150,000; a zone's processes are killed | 35 | 124 | 451 |
| the same; they are frozen | 30 | **56,099** | 62,020 |

Nothing was lost. The frozen zone was failed over after 1.2 s, but its producers returned only after twice their request timeout of 30 s. [The second was the generator's fault](bugs/generator-waits-twice-for-a-frozen-broker.md).

## Again, on three sets of machines

The quietest 30 of 54 Zen 3 and Zen 4 VMs made three sets, each of six brokers and four generators. Each set ran all three systems in another order, for two minutes at each rate, rising on one cluster.
**The number is still not established.** The hosts took 0.2 to 0.75 of the mean broker's cores, and up to 1.8 of one's. We had set no limit of stolen time beforehand, and discard nothing. Each cell has the p99 of sets 1, 2 and 3, and [all runs](results/the-number/three-sets.txt) are kept.

| disks | events a second | `a603b551` | `ea781db6` | Kafka |
|---|---|---|---|---|
| fast | 6,000 | | | 291, 140, 205 |
| | 12,000 | | | 342, 350, 680 |
| | 60,000 | **64**, 221, 151 | 101, 138, 338 | |
| | 100,000 | 116, 260, 305 | 700, 791, 2,474 | |
| | 140,000 | 114, 438, 692 | retention overtook a reader, 852, 2,023 | |
| cloud | 6,000 | | | 434, 159, 287 |
| | 60,000 | 299, **79**, 279 | 246, 252, 114 | |
| | 100,000 | 254, 129, 117 | 905, 260, 264 | |

At 60,000 the two builds cannot be told apart. From 100,000 on, the new one had the lower p99 in all nine pairs, by two times or more in eight. Its CPU for an event is the same or up to an eighth less, and it sends the device about half the bytes.
Kafka took about 1,000 µs for an event at 6,000 a second, and so 6 to 7 cores, which is what Hawser took at 100,000.

**Did the change to the commits' spacing harm cloud volumes?** One spoilt run on one machine had a p99 of 10 s. At 180,000 a second, twice on each set in turns, `daeca043` had 717, 268; 305, 174; 168, 420.
`6abfa754`, from before that change, had 647, 553; 129, 139; and 264. Its other run had not reported when its turn ended, and we do not know why. So there was no collapse, and no gain that these machines could show.

## The stalls, read again

- **The requests that "timed out" did not.** The generator counts error codes, and `RequestTimedOut` is what a deposed leader answers after 250 ms for a write that is in doubt. One run with 215 of them had no stall over 0.24 s.
  They come only with shrunk ISRs, and those mostly by the 400, which is one broker's replicas. Where we kept the controller's log, that was a disk marked slow, with writes of 225 ms against its peers' 9. So the hosts staged those faults, and the cluster answered as it should.
- **The 3,031 is a few connections.** The p99 of each second rose by 0.7 s a second for 13 s, and fell as evenly: a queue that was served at 60% of its rate, and then at three times. That happened twice, each time from a change of leaders on, so on new connections.
  The busiest producer has 5% of all events, and alone can set the p99. We suspected the narrow first window of `node/socket/first_window.rs`. But through a delay line of 1 to 10 ms, with jitter and these machines' MTU, such a connection carried 7 MB/s from its first second.
- **A later run shows such queues in the machines' tunnels.** On 150 brokers, each generator listed its sockets with over 400 kB queued, once a second. In 198 samples of producers' connections the broker's window was shut in 3. Their bytes had mostly been sent, and the median round trip was 306 ms.
  Each tunnel is itself a TCP connection. In 68 samples of those, the median had a window of 124 kB and a round trip of 68 ms against a least of 0.4, so it carried 1.7 MB/s. That is less than a busy producer writes. We take the 3,031 for the same, but that run has no such trace.
- **The bursts of maintenance, 30 s apart, are no checkpoints.** In the block trace they come with 11 to 13 MB of discards, and rounds of holes are 30 s apart. Each file that gets a hole has its index written again, which we take the 12 to 16 MB for. Both are paced, but from 32 MB/s, where that volume had 20 to spare.

## Wrong guesses

- **The first machines, Zen 4, were given up.** The stub had a p99 of 541 at 50,000 on one half of them.
- **Keeping idle cores spinning** (`47c93529`, removed in `e19ab6c0`) seemed to cut the steal tenfold, but the load had just ended. Under load each VM ran into its quota, and the p50 at 100,000 rose from 36 to 64.
- **Short scheduler slices, or nice -10,** switched every 8 s within a run, gave means of 24 to 29 against 30. Two nearly equal treatments were the best and the worst, so that is noise.
- **Kafka with fewer threads and larger replica fetches** had 181 at 30,000, where the usual tuning had 89.
- **A stall of 7 s** on cloud volumes, with all six at their cap of bytes, did not return under a block trace. That trace did show that journal files with holes were not reused.
