# The scale targets on one machine

2027-01-08. Current. **Idle memory nearly halved. A failover with all partitions written still stalls writes for seconds, and dense's share was slower than [last time](shards.md), for a reason that we did not find.**

*Before* is `e9af6e4a` and *after* is `fe67a836`, which has other work of the same day too. *Quiet* runs had a VM of 32 cores, a fresh one for *before*, for the rates, and for the rest of *after*.
*Busy* runs had six cores of a machine whose load was near 100, and show only large differences. [Scale](../docs/scale.md) has the commands. Waits are in ms.

## The quiet runs

| 150 brokers: p99 / longest stall / GB | before | after |
|---|---|---|
| idle, GB | 7.6 | 4.1 |
| no fault | 67 / 155 / 9.9 | 21 / 58 / 6.3 |
| a disk | 350 / 461 / 11.4 | 399 / 498 / 8.0 |
| a broker | 38 / 289 / 13.0 | 330 / 842 / 10.2 |
| a rack | 659 / 1,128 / 14.9 | 305 / 532 / 12.3 |
| the controller and a broker | 128 / 317 / 14.7 | 38 / 154 / 11.9 |
| a drain | 80 / 235 / 15.8 | 23 / 62 / 12.2 |
| all reconnect | 2,359 / 1,675 / 17.0 | 2,408 / 1,747 / 13.8 |
| all restart | 9,241 / 9,729 / 17.8 | 7,406 / 7,865 / 8.7 |
| the files at most, GB | 37 | 38 |

| | before | after |
|---|---|---|
| a million partitions: stall at a death; at the return. No election or fencing | 255; 86 | 228; 101 |
| 120,000 partitions, 24 written: the same | not run | under 50; 59 |
| all written, 60,000 a second: p99 without a fault; longest wait at a death | 226; 5,407 | 815; 5,865 |
| the VM's wait for its host in that run, CPU s | 4 | **127** |
| a zone: stall | 2,282 | not run |
| 500,000 producers, s | not run | 11.2, 10.4 |

| after, three turns | thousands a second | p99 | cores |
|---|---|---|---|
| dense at 280,000: events | 260, 282, 284 | 627, 106, 127 | 18.8, 16.7, 16.5 |
| then 300,000 | 190, 245, 250 | never, 1,278, 1,286 | 19.9, 20.1, 20.2 |
| 300,000 as the first rate, on another VM | 271 | 2,245 | 18.2 |
| as the first rate, with `MIMALLOC_ALLOW_THP=2` | 300 | **90** | 16.2 |
| fleet without linger at 450,000, eight cores each: requests | 281, 281, 284 | 138, 108, 121 | 18.7, 19.2, 19.0 |
| at 140,000 from 9,000 producers, two cores each | 86, 98, 97 | 356, 194, 193 | 5.1, 5.0, 5.0 |
| that with `process.network_threads=0` | 82, 80, 80 | 412, 510, 659 | 3.9, 3.9, 3.8 |

Dense's earlier runs had no warm-up, so less sorting and deleting fell within them. The new rule for network threads may also crowd the broker's own thread. We did not separate those from each other, or from the day's other changes.

## A failover with all partitions written

**Roofline.** The dead broker's 18,000 replicas take up to two records each, at 9 µs on the controller. That is already 0.3 s, the whole target.

**What a trace showed.** A partition that was not written in the last second counts as idle, and those go four slices for each round trip to the slowest broker. A saturated broker took one slice a step, and fell 2 s behind.

These are busy runs of `scale --brokers 6 --spread 15 --seconds 3 --troubles broker`, in turns. **All ranges overlap.**

| change | events a second for a broker | without | with |
|---|---|---|---|
| a leader asks for a review when a write waits for a fenced follower (49255d88): p99 | 500 | 1,401, 561, 954 | 610, 614, 713 |
| its longest stall | 500 | 1,822, 876, 1,282 | 1,311, 995, 1,160 |
| up to 2,000 records in a step that comes late: stall | 2,000 | 4,935, 2,052, 2,111, 4,698 | 1,883, 2,207, 4,142, 1,941 |
| that, and 16 slices in flight | 2,000 | the same | 1,780, 2,625, 1,233, 2,163 |
| 16 slices alone | 3,500 | 5,900, 3,507 | 1,905, 2,832 |
| both | 3,500 | the same | 4,328, 1,882 |
| all that was kept | 3,500 | 2,061, 2,820 | 2,823, 2,072 |
| the same, for one steady producer beside 100,000 idle partitions on three brokers | | 350, 415 | 324, 473 |

We kept milder forms, so that the busiest partitions do not queue behind the others: 1,000 records (d1dfd0bb), and 16 slices only for new leaders (cf5fca33). They address what the trace showed, but **no run proves that together they gain anything.**
In the simulator, a write that was answered after 27 of 100 idle partitions had been failed over now is after 3.
Prefetching a change's partitions (743c6a91) and skipping unused shards (49f17fb6) were 10% and 3% of the broker thread's profile, in a restart and a wave of reconnections. Neither was timed by itself.

Reaching 300 ms needs a failover that is one record for the broker, from which every node works out the partitions. Nothing yet hurries an idle partition whose *leader* died.

## Idle memory

| a broker with 12 disks, MB | empty | 4,000 replicas, written once |
|---|---|---|
| before | 16 to 19 | 59 to 63 |
| the allocator keeps no full pages, or collects more often | 15 to 18 | 56 to 61 |
| it purges everything at once | 9 | 47 to 48 |
| **only blocks from 128 KiB** | 9 | 47 to 49 |

So large freed buffers, we infer, were cut into the nearly empty pages of 60 threads. Purging whenever a node was quiet (cab30ae5) took 24 brokers from 1.0 to 0.5 GB, but slowed a short cached read from 1,112 to 804 MB/s, in one run.
Now it lasts for a node's first second of CPU (e36fc4be). On the busy machine 150 brokers took 4.13 GB, and 4.44 a minute later. Clients' shares, which took 1.3 MB, are made on demand (3782113e).

**2 KB for a replica was not attempted.** A heap profile of 10,000 that were written once gave 6.1 KB each: 1.85 for the broker's struct, 1.5 in the catalog, 0.4 of metadata, 0.35 for leaders, and the rest in small tables and buffers. The process grew by 10 KB for each.

## Network threads on contended cores

[Waits for a core were counted as load](bugs/contended-broker-starts-no-network-threads.md) (6670ec26). The quiet runs show that two-core brokers gain from a network thread; they do not compare the two rules.
Busy runs of the fleet at 45,000 did. Their p99 was 212, 178, 557, 4,260, 684, 1,106 and 297 before, and 938, 516, 272, 2,277, 4,145, 1,884 and 1,327 after. So on an oversubscribed machine the new rule may lose.

Later one binary ran both rules on a quiet VM, in turns, without warm-up. **All ranges overlap, so 50bd3baa took the new rule out.** Nor had it slowed dense. The disks were in memory, but for the first load.

| | waits count | they do not |
|---|---|---|
| fleet at 140,000 for 5 s: p99 | 29, 50, 27 | 61, 41, 65 |
| cores | 9.3, 9.6, 10.3 | 9.2, 9.4, 9.5 |
| network threads started on six brokers | 8, 9, 11 | 7, 9, 7 |
| dense at 300,000 for 3 s: p50 | 72, 72, 88 | 72, 87, 82 |
| p99 | 133, 135, 222 | 165, 240, 165 |
| cores | 16.6, 16.5, 16.6 | 16.4, 16.4, 16.3 |
| fleet at 90,000 on three brokers of two cores, for 3 s: p99 | 78, 51, 76 | 66, 70, 81 |
| cores | 4.0, 4.1, 4.5 | 3.9, 4.1, 4.2 |

With the rule, p99 was lower in six pairs of nine, so runs this short cannot exclude a small gain.

## Huge pages

On dense, a sixth of the broker thread's profile is at prefetch instructions, and huge pages cut its samples by about a tenth. They gave the only run that met the target. They stay off: that is one run, they cost an idle broker 35 to 60 MB,
and we did not test their page faults on a machine whose memory is full of page cache. They are the next thing to try, before [the other designs for shards](shards.md#options).

## A later try, at `daeca043`

**Neither 150 nor 300 brokers carried a load on this build.** The machine was shared, so the runs were to stop at a load average of 40.

    hawser-bench scale --brokers 150 --seconds 3 --rate-per-broker 50 --troubles none,disk,broker
    hawser-bench scale --brokers 300 --seconds 3 --rate-per-broker 10 --troubles none,broker --set storage.journal_file_bytes=2MiB

The 150 started in 4.3 s, created their 20,000 partitions in 1.0 s, and then took 2.25 cores and 4.3 GB while idle. As the 60,000 producers connected, the load average reached 73, and the run was stopped.
The second was stopped at once, for the same reading. So no trouble was staged, and 300 brokers have not been started. Both need a machine to themselves.

## Wrong guesses

- That one steady producer beside idle partitions showed what a failover costs.
- That idle memory grew with the cluster. Ten brokers took 40 MB each, and 150 took 50.
- That a quiet node can afford page faults. It is quiet just before every burst.
