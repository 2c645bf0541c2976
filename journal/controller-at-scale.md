# The controller with 1,000 brokers

Date: 2027-01-04. Status: current. First written with the code of commit 600f618.
Measured with `cargo bench -p hawser-controller`.

`cargo bench -p hawser-controller` drives one real controller with made-up heartbeats: 12 disks and 600
copies a broker. The figures are its thread's CPU time in ms, from single runs on a busy 32-core machine.
Sending, and encoding for the wire, are not counted.

| brokers, partitions | 150, 30,000 | 500, 100,000 | 1,000, 200,000 | the same, first version |
|---|---|---|---|---|
| idle, each second | 4 | 14 | 23 | 31 |
| every copy growing, each second | 8 | 36 | 87 | 890 |
| create all partitions | 451 | 1,813 | 3,919 | 4,429 |
| a broker dies: the longest step | 2.0 | 2.9 | 4.6 | 21 |
| the rest of a rack of 15: the longest step | 24 | 30 | 34 | 55 (for 16) |
| their 9,000 repairs wait their turn, each second | 64 | 136 | 209 | 998 (for 9,600) |
| plan a drain | 20 | 27 | 32 | 340 |
| plan a rebalance onto 10 new brokers | 50 | 82 | 144 | 1,150 |
| the same with every disk nearly full | 111 | 236 | 266 | 2,261 |
| status | 4 | 9 | 17 | 33 |
| start from disk: the longest step | 49 | 199 | 506 | 551 |
| sent to each broker when one dies | 68 KB | 69 KB | 72 KB | 72 KB |
| a snapshot | 1.7 MB | 5.8 MB | 11.7 MB | 11.7 MB |

The machine's load differed between the runs: rows that no change touched moved by up to a half.

What the first version showed:

1. **Size reports took nearly a core.** Each one updated the loads. Now only the leader's counts, and
   only when it has moved by 3%.
2. **Taking over meant building the index**, which took longer than the others wait for a heartbeat. A new
   leader could have been deposed for it, and the next one too. Standbys now keep their index up to date.
   Only a start from disk, or a snapshot, still builds it.
3. **A dry run copied all the metadata.** It now runs on the real thing and is taken back.
4. **Repair looked at every disk of every candidate broker.** It now ranks the brokers first.
5. **A rebalance held the controller for seconds**, which the first benchmark missed, having nothing to
   rebalance. Copies now go several at a time, relief looks at the 32 fullest disks, and a forecast stops
   at 1,000 moves instead of 2,000.

Avoided on paper: disk positions were to be part of the metadata. Pushing 1,000 brokers' positions to
1,000 brokers every 2 s is quadratic, so they stay among the controllers (`notes.rs`).

What still grows faster than the work:

- Every broker holds all the metadata. A death sends 72 KB to each, 72 MB in all, and a restart of the
  whole cluster 1,000 snapshots. Clients may ask any broker about any topic, so we accept it.
- Creating a partition costs 15 µs in the small cluster and 20 µs in the large, and a size report about
  twice as much. We suspected cache misses; [the profile](#what-grew-faster-than-the-cluster) came later.

## Five hundred real brokers

The benchmark above leaves out sending, and asks for one topic at a time. On 50 VMs, 500 brokers were asked for
50 topics of 1,333 partitions at once. The controllers held four elections in five seconds, and then fenced 41
healthy brokers. Two of the 50 load generators failed, probably for having started while those were away.

Each request takes some 30 ms, and a step took all that had arrived. Then each topic's 80 KB goes to 500 brokers,
2 GB in all, through the link that the quorum's heartbeats use. We did not separate the two causes. Now requests
for partitions wait in a queue (`intake.rs`). After 1,000 records the next waits until most brokers have applied
them, or for 2 s. A fixed rate was the other option, only reasoned about: it would have to guess the network.

One request is still served whole. One for 20,000 partitions, on 150 brokers, took 0.3 s and caused no election;
one near the limit of 100,000 probably would.

The next run held no election until we killed the active controller, together with a broker. Writes stalled for 1.6 s. Both standbys
had seen the broker's process end, 90 ms before one of them took over, and had done nothing with that. So the broker was fenced only
for its silence. A standby now remembers such an end for 2 s.

## What grew faster than the cluster

The machine was too busy to trust a clock alone, so we counted with callgrind, giving it a cache of 8 MiB.
(`cargo bench -p hawser-controller --bench scale -- 1000` runs one size. Under valgrind it needs
`--features rustix/use-libc-auxv`.) Times are medians of five runs, old and new in turn, at a load of 100.

| with 150 brokers, and 1,000 | before | after |
|---|---|---|
| instructions for each partition created | 60,500 and 91,600 | 27,000 and 50,000 |
| the same, less the heartbeats that go on meanwhile | | 25,400 and 38,300 |
| cache misses for each | 6 and 48 | 6 and 64 |
| CPU for each, µs | 11.3 and 22.1 | 3.6 and 12.0 |
| instructions for each size report, with the rest of the controller's work | 570 and 630 | 460 and 480 |
| cache misses for each | 0.4 and 1.7 | 0.3 and 1.2 |
| CPU for a second of reports, ms | 5.6 and 85 | 3.9 and 52 |

So the guess was right for size reports, and half right for creation. What we changed:

- A broker was found by searching a tree, which took 12% of the whole benchmark. Brokers are now hashed too.
- Each disk's tally was in one tree of 12,000. It is now under its broker's.
- Each copy placed ranked its broker's twelve disks afresh, and compared racks by name. Both are now done once for a topic.
  The benchmark's figures for placement are exactly as before.
- Sizes were in a hash table of all partitions. They are now in an array for each topic, and a heartbeat's are fetched together.

Everything is cheaper, but **the growth is not mended**: creation gained more in the small cluster, so its ratio is worse. A topic
of 1,000 partitions puts 20 copies on each of 150 brokers, and 3 on each of 1,000, so ranking the brokers and their
disks is shared among fewer. Keeping the ranks from one topic to the next would mend that, and brokers that report only
sizes which have moved by 3% would mend the other. Neither was tried: at 1,000 brokers a topic takes 12 ms, and the
reports 3% of a core.
