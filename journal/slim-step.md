# A slimmer step, the sleeps, and why a dense broker needs shards

2027-01-08. Current. **The gains are small, and every target of CPU and rate was missed.**

**The problem.** A fleet event took about 105 µs of CPU over all nodes, where the roofline is 13 and the target 26. And one thread owns a broker's
state, where dense's share needs about 70,000 small requests a second from each broker, and the target is 100,000.

    hawser-bench speed fleet --systems hawser --rate 60000
    hawser-bench speed fleet --systems hawser --brokers 3 --linger-ms 0 --rate 200000,300000,400000 --data /dev/shm --retention 4
    hawser-bench speed dense --systems hawser --producers 18000 --rate 150000,250000 --data /dev/shm --retention 4

Runs lasted 3 or 4 s, on a quiet 32-core VM unless we say otherwise. Brokers were given their cores with `taskset`. Dense had 18,000 producers
and not 25,000, since a process could open only 20,000 files. Waits are in ms. "Before" is the same commit without the changes below, unless we name another.

## Where the time goes

The profile is flat, and its functions are those that first touch something: a replica, its tail, its peers, a batch that is freed.
A request to a quiet partition visits a replica about 16 times over three brokers, and each visit follows a dozen pointers. So we take the step to be
waiting for memory. The VMs have no counters that could confirm it.

## The changes

The first three were timed on dense at 60,000 a second with `process.network_threads=0`, side by side on ten cores each. That nearly filled the
thread, so a gain shows as a shorter wait. **Their ranges overlap.**

| change | commit | p50, three runs | other evidence |
|---|---|---|---|
| none | | 228, 251, 173 | |
| [one hash](one-hash.md); a copy and three allocations fewer; fewer pointers to follow | f1b68888, 94a08a30 | 173, 212, 109 | |
| and prefetch the next 32 replicas | 48f5a53e | 135, 360, 116 | On a busy machine, side by side, the samples in our code for each in the kernel's TCP fell from 2.68 to 2.34, and from 4.75 to 4.18 |
| and followers drop committed batches | f65793fc | 116, 127, 106 | By arithmetic, leaders' tails reach three times as far back |
| and a watched replica is settled only if it still waits | 3fb26a9d | not timed by itself | |

Together, with eight cores for each of three brokers, and one run for each rate:

| offered | before: requests a second | p50 / p99 | after: requests | p50 / p99 |
|---|---|---|---|---|
| fleet, no linger, 200,000 | 132,000 | 20 / 63 | 146,000 | 11 / 40 |
| 300,000 | 187,000 | 19 / 45 | 197,000 | 15 / 33 |
| 400,000 | 207,000 | 28 / 79 | 213,000 | 24 / 68 |
| dense, 150,000 (before: 98615913, on another VM) | 96,000 | 160 / 573 | 109,000 | 52 / 88 |
| dense, 250,000 | | | 144,000 | 171 / 477 |

At 200,000 the state machine's thread took 20 µs for a request, and now takes 12. When it is full it takes 13, as it did before, and 20 on dense.
At the fleet's 60,000 a second all nodes took 6.4, 6.3 and 6.8 cores before, and 6.2, 6.1 and 6.6 after. That is 105 µs an event, of which the broker's thread has
53 and the journals' 49.

## What did not help

- **Prefetching gained less than we guessed.** The profile then shows the waits at the prefetch instructions. We suppose that they are walks of page tables, of which a core does few at once.
- **Huge pages** (`MIMALLOC_ALLOW_THP=1`) gave a p50 of 53, 78 and 97 in the first table's last timed row, for 35 to 60 MB more on each broker. That is the best figure there.
  They stay off, since they [take an idle broker to its limit](network-threads.md#what-we-left). Turning them on only for a broker with thousands of replicas is worth building.
- **Sending a bare high watermark after 250 ms, and not 50,** would save about two of the 16 visits. The simulator refused it: a follower that is left alone cannot serve what it does not know
  to be committed, and in one seed a holder was released, we think because the new leader lacked the mark. It was not timed.
- **Fat LTO with one codegen unit** changed our samples for each of TCP's by -21%, +14% and -13% on a busy machine, which shows nothing. It was 4% [before](ceiling.md#what-did-not-help).
  It takes 15 minutes of CPU, and every test binary would link that way. No profile was changed.

## The sleeps

The fleet at 60,000 a second, on a real disk, in turns. The waits include a linger of 5.

| between steps; between fsyncs | p50 | p99 | cores |
|---|---|---|---|
| 0.5; 1 | 12.2, 11.5, 11.7 | 40, 48, 26 | 7.5, 7.0, 7.3 |
| 0.5; 2 | 13.5, 12.9, 12.0 | 23, 23, 17 | 8.7, 7.4, 7.4 |
| **1; 2** | 12.9, 12.4, 13.3 | 77, 21, 32 | 6.2, 6.1, 6.6 |
| 2; 4 | 16.9, 17.0, 17.5 | 23, 30, 84 | 5.5, 5.4, 5.4 |

Halving them buys 1 ms for a sixth more CPU, and doubling them saves a seventh for 4 ms. So the defaults stay, and no sleep reaches either target: Kafka's
median, about 11 on other days, or 26 µs. The journals' 24 threads share one device here, and hardly change with the interval.

For 48 to 256 active connections the sleeps are now in proportion to their number (ae862d4d), since so few fill no round.
The machine was too busy to prove it. These are medians of `hawser-bench breadth requests --scale 0.3`, with disks in memory, in turns. Both commits have other changes too.

| | 3b39e540 | 87871219 |
|---|---|---|
| 100 paced writers | 20, 4.0, 2.1 | 4.9, 2.4, 2.3 |
| 64 committers of offsets | 11, 10, 4.3 | 9.4, 4.7, 3.6 |
| a lone write, which never slept | 1.8, 0.6, 0.6 | 0.5, 0.8, 0.7 |
| a lone offset commit | 0.4, 0.5, 0.4 | 0.3, 0.5, 0.4 |
| a lone transaction | 2.9, 3.8, 2.4 | 5.0, 2.2, 2.2 |

## Overload

With two cores each, the fleet without linger made 128,000 events a second at a p99 of 125. Offered 260,000, it acknowledged them all, in larger requests, at 218.
Dense on eight cores peaked at 223,000, and made 224,000 when offered 400,000; on two cores, 101,000 and then 130,000 of 240,000, though there over one event in a hundred was never answered. No run failed anything over.
These runs were too short to say what a long overload does.

## Shards are needed

| for one broker | now | target |
|---|---|---|
| small requests, 800 partitions, eight cores | 71,000 | 100,000 |
| the same, on two cores | 28,000 at a p99 of 125, and 34,000 at most | a third of the rate on eight; it is about half |
| dense's share at a p99 of 100 | 150,000 events, in one run | 300,000 |

At each ceiling the state machine's thread is at 0.92 to 0.94 of a core, while the broker uses only 4.2 to 4.9 of its eight. Coordinators and listings
are under 1% of that thread's profile, so moving them off it would not help these loads.

In place of a prototype we gave dense's share to nine brokers, as if each of three had three shards that share nothing (`--brokers 9`, one run):

| offered | requests a second | p50 / p99 | cores | of each state machine |
|---|---|---|---|---|
| 150,000 | 111,000 | 19 / 30 | 16.4 | 0.42 |
| 250,000 | 170,000 | 30 / 80 | 21.5 | 0.55 |
| 350,000 | 216,000 | 55 / 133 | 22.1 | 0.61 |

So three shards reach about 300,000, on 22 of the 24 cores. That run pays for three times the disks and four times the links, which real shards need not.
But the sockets alone take 35 to 45 µs for a request on this VM, so 100,000 requests need four of the eight cores, and three shards and the journals fill the rest.

The design, which lost to [shards under one owner](shards.md) and was not built:

1. A shard is a `ReplicaManager` with the Produce and Fetch handlers, and owns whole disks. A move between disks is replication already. Their number follows the cores, and is one below four.
2. Each shard has its own stream to each peer's shards, on the one link, so a feed is never split. To keep the messages few, placement should put a partition on the same shard of every broker.
3. The network thread sends a request whose partitions are all on one shard straight to it, which is every request of a fleet. Only other requests go through a front that splits and joins them, and that
   owns connections, fetch sessions, coordinators and the controller's link.
4. Shards share the metadata as an immutable image, and talk by messages. The simulator steps them in a seeded order, on its one thread.

The hard parts are the order of one connection's requests across shards, and the lease, which every shard must see in time.
