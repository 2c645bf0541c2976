# Runs on 150 and 500 machines

Date: 2027-01-08. Status: made with an earlier storage design, which copied every batch from the journal to a segment. [Scale](../docs/scale.md) describes the present code.

These are single runs. Waits are in ms, from when an event was due until it was acknowledged. The machines are VMs on shared hosts, with a network that is
tunnelled in user space. Their processors differ by up to a factor of two, and the same run can differ by half.

## On 150 machines

Each broker had four cores, and its 12 disks on one virtual device. 75 more VMs ran 800 producers each, and 266 partitions:
19,950 in all. Events are 1 KiB, about a million requests a second. Settings were the defaults, but for a `repair_grace`
of 30 s. Retention was 60 s. In every row of both tables, every acknowledged event was read once, in order, at its offset.

### The later run

Commit `6e069c3`, with three cores for each generator. It was meant to last five minutes, but the VMs took nine to start,
and that used up most of the time that we had them for.

| fault | for | events/s | p50 | p99 | p99.9 | longest wait | longest stall of a partition |
|---|---|---|---|---|---|---|---|
| none | 12 s | 1,500,720 | 29 | 78 | 121 | 395 | 332 |
| **235 moves; a broker dies, and later a disk** | **45 s** | **1,499,117** | **31** | **71** | 107 | 1,573 | 1,212 |
| all 60,000 producers reconnect and retry | 4 s | 1,519,807 | 30 | 208 | 330 | 569 | 335 |
| every node is killed, and started 2 s later | 15 s | 1,499,845 | 48 | 6,062 | 6,521 | 7,406 | 6,679 |

The broker dies after 15 s, and the disk after 30 s. No second's p99 was above 100 ms:

![p99 in each second of the 45](results/many-machines/two-deaths.svg)

The p99 from sending to reading was 232 ms, with readers that poll every 190 ms. The dead broker's replicas were in sync 2.5 s after
the end of `repair_grace`. The slowest event came before either fault: its broker did not answer for over a second, and we do not know why.

**45 s leaves things out.** Retention had not begun to delete, and the dead broker held under half a minute of data.

### The earlier run

Commit `821a427`, with two cores for each generator. Five replicas a second were moved in all but the first row.

| fault | for | events/s | p50 | p99 | p99 of untouched partitions | longest stall of a partition |
|---|---|---|---|---|---|---|
| none | 20 s | 1,500,434 | 62 | 241 | | 534 |
| **a broker dies, and later a disk** | **300 s** | **1,499,986** | **64** | **216** | 215 | 819 |
| a rack of 15 dies | 12 s | 1,500,462 | 68 | 266 | 203 | 762 |
| the active controller dies with a broker | 10 s | 1,500,876 | 70 | 216 | 215 | 504 |
| a broker is drained, in 8.6 s | 12 s | 1,500,102 | 74 | 214 | 214 | 331 |
| all 60,000 producers reconnect and retry | 8 s | 1,507,462 | 76 | 311 | | 622 |

After the reconnection all producers were served within 1.4 s. In the five minutes there were 1,573 moves, and the p99 from sending
to reading was 348 ms. The dead broker's 393 replicas were rebuilt within 81 s of the end of `repair_grace`. The slowest event of 450 million
waited 22 s, and [we still do not know why](full-rate.md#the-event-that-waited-22-s).

The broker dies after 100 s, and the disk after 200 s:

![p99 in each second of the five minutes](results/many-machines/five-minutes.svg)

### What differed

A write crosses the network four times, and this network is carried by the VMs' own cores. Figures for VMs are medians.

| | earlier | later |
|---|---|---|
| an event's wait: p50, p99 | 64, 216 | 31, 71 |
| a one-byte echo between a generator's VM and a broker's | 13, 46 | 2.4, 12 |
| the same between two brokers' VMs | 9, 28 | 2.5, 9 |
| inside a broker, from append to answer | under 35, over 100 | under 25, under 50 |
| the generator's own lateness at p99 (the worst of 75) | 31 | 7 |
| Hawser's CPU for an event | 100 µs | 66 µs |
| messages a second from each broker | 6,900 | 4,800 |
| busy cores of a broker's four | 2.6 | 2.0 |

Three things changed at once: brokers with many peers now [batch their work for longer](rounds.md), the generators' VMs were no longer
full, and the hosts were others. We cannot say how much of the gain is Hawser's.

### The same load for each broker

10,000 events a second each, calm, for 20 s; the last two rows for 12 s.

| brokers | commit | MB/s | p50 | p99 | an echo's p50, p99 | brokers' CPU for an event | messages a second from each |
|---|---|---|---|---|---|---|---|
| 6 | before `225de68` | 61 | 28 | 63 | 2 to 3, 8 to 25 | 117 µs | 4,300 |
| 24 | `5b28a3b` | 246 | 42 | 101 | 6, 34 | 105 µs | 7,900 |
| 150 | `821a427` | 1,536 | 62 | 241 | 13, 46 | 104 µs | 6,500 |
| 6 | about `376433b` | 61 | 17 | 53 | 1.5, 3 | 107 µs | 6,100 |
| 150 | `6e069c3` | 1,537 | 29 | 78 | 2.4, 12 | 74 µs | 5,400 |

The echoes of the first row and the last two are from neighbouring runs. Four other early runs of six gave a p99 of 69 to 123.

### Copysets against random placement

A broker is killed in each. At the full rate, in the earlier run:

| 150 brokers, 10,000 events a second each | copysets of 14 peers | at random, in different racks |
|---|---|---|
| messages a second from each broker | 6,500 | 13,800 |
| brokers' CPU for an event | 104 µs | 100 µs |
| p50, p99 | 62, 241 | 233, 4,620 |
| the dead broker's leaders go to | 13 or 14 brokers, at most 13 to 17 each (from the runs below) | 76 brokers, at most 4 each |
| its replicas are rebuilt in | at most 81 s | not in the 22 s that were left |

Random placement doubled the messages, and those VMs could not carry that: followers kept falling out of sync, though nothing
was lost. So we compared them again at `6e069c3`, on two-core VMs, at a load that both can carry:

| 36 brokers, 2,500 events a second each | copysets of 14 peers | at random |
|---|---|---|
| messages a second from each broker | 4,000 | 4,800 |
| brokers' CPU for an event | 173 µs | 131 µs |
| p50, p99 | 28, 71 | 46, 91 |
| the dead broker's leaders go to | 14 brokers, at most 14 each | 25 brokers, at most 9 each |
| its replicas, about 0.4 GB, are rebuilt in | 2.0 s | 4.6 s |

Random placement has more peers and so longer batching intervals, which would explain both its lower cost and its longer waits. It did not repair
faster, though it has more sources. But so little data mostly measures how repairs start, and terabytes might reverse the order.
[The journal](placement.md) has the controller's side.

### What failed

In the earlier run, every node was killed and started again under the full load. All partitions were in sync after 14 s. But one broker's
producers, which give up on a request after 1 s, kept its link full with their retries, and had not got through two minutes
later. We saw no wrong answer, but 64 of the 75 generators could not finish their check.

We reproduced that among six brokers, with a narrowed link, and brokers now [make such writes take turns](../docs/internals/budgets.md#a-saturated-link).
There, a storm that never ended is over in 14 s. That cure has since become part of the [admission queue](admission.md), which was also measured on a link that replication shares.
The later run passed the same restart, but **does not show that the cure works at full size**: its brokers were in sync again
after 7 s, so the backlog was half as large, and none of them saw a saturated link.

Among 24 brokers, the dead broker and the dead disk held two replicas of the same partitions. Those refused writes, as they
must, for 6.5 s, until a second replica was rebuilt.

### Real faults

Six brokers and three controllers on VMs of their own ran the [torture recorder](../docs/verification.md) for 274 s, with 593 moves. There
were 7 power cuts (two of all brokers, one of all controllers), 9 partitions (3 one-way), 3 slow disks and a slow, lossy link.
All promises held, over 398,000 acknowledgements. That was just before `225de68`.

## From 50 to 500 brokers

Ten brokers to a four-core VM, their disks in memory, with the real counts for each (400 replicas, 400 producers) but only 100 events
a second. The largest has 66,650 partitions and 200,000 producers. Every event was checked, except that one of the 15
generators for 150 brokers did not report. The three sizes are from different commits and hosts.

![Costs against the cluster's size](results/many-machines/growth.svg)

- The controllers' CPU follows the number of heartbeats. An earlier run of 500 gave 30%, not 51%.
- An event costs the same at every size. It is ten times the cost at the full rate, since nothing is batched.
- **Metadata grows faster than the work.** Each broker is told of every change, so with moves in proportion to the cluster the total
  grows with its square. At 500 brokers that is 0.6 MB/s in all. We accept it, since clients may ask any broker about any topic.
- The stall of 1.6 s was a bug: a new controller forgot that it had just seen the broker end. Since the fix, the two were killed
  together 24 times among 20 brokers, and the longest stall was 117 ms. It was not run again among 500.
- Creating all the partitions of 500 brokers takes 10 s. [At first it caused elections](controller-at-scale.md#five-hundred-real-brokers).

### The controller alone

`cargo bench -p hawser-controller`, with made-up heartbeats and no sending. CPU time, in ms. The first three rows are medians
of five runs on a busy machine; the others are from a quiet VM, before those three were worked on.

| brokers, partitions | 150, 30,000 | 500, 100,000 | 1,000, 200,000 |
|---|---|---|---|
| idle, each second | 2.5 | 9 | 19 |
| every replica growing, each second | 4 | 19 | 52 |
| create all partitions, 1,000 at a time | 108 | 743 | 2,401 |
| a broker dies: the longest step | 1.4 | 3.9 | 6.9 |
| sent to each broker for that | 68 KB | 69 KB | 72 KB |
| start from disk: the longest step | 31 | 148 | 395 |
| a snapshot | 1.7 MB | 5.8 MB | 11.7 MB |

The second and third rows still grow two and three times faster than the cluster. In instructions the second grows as the
cluster does, and the rest is cache misses. The third also has a cost for each topic that grows with the brokers.
[The journal](controller-at-scale.md#what-grew-faster-than-the-cluster) has the profile.
