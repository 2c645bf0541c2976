# How long a round lasts

Date: 2027-01-04. Status: partly superseded by [one-clock.md](one-clock.md). First written with the code of commit 7bf8182.
The losing design is in 23b516a, and 718f221 removed it.
The command lines behind its figures were not recorded.

**The problem.** 150 machines missed a p99 of 100 ms, and we had blamed their network. Their samples said more. Each broker's
four-core VM had 2.6 cores busy, of which Hawser had one; the rest carried its packets. The generators' two-core VMs were full.
And the 1 ms round had been [chosen](threads.md#resting-between-rounds) among six brokers, where a round sends to five peers. Tidewater's broker has 14.

All runs below are of 14 brokers on VMs of their own, each with 12 disks and 10,000 events a second, for 12 s. The options took turns.

## Wrong guess: congestion control

These kernels use BBR, which paces what it sends and could starve a link that is mostly idle. Its window on our links was 18 packets, with one in flight.

| four cores each, one run | p50 | p99, ms | CPU for an event, µs | messages a second from each |
|---|---|---|---|---|
| BBR, rounds of 1 ms | 15 | 50 | 90 | 12,500 |
| Reno | 16 | 53 | 86 | 12,400 |
| BBR, disks in memory | 14 | 43 | 69 | 13,200 |
| BBR, rounds and syncs of 4 ms | 23 | 46 | 57 | 5,400 |
| Reno, the same | 23 | 43 | 55 | 5,400 |

So it made no difference, but longer rounds did.

## Two ways to lengthen them

1. **By lateness.** The broker notes how late it wakes from each rest, and makes a round eight times that. It would pay in latency only
   where processors are scarce. Commit `23b516a`.
2. **By peers.** A round lasts 1 ms for every three peers, up to 8 ms. For these runs it was set to 4 ms by hand, which is what the rule gives.

| three cores each | p50 | p99, ms | CPU for an event, µs | messages a second from each | the VM idle, % |
|---|---|---|---|---|---|
| 1 ms | 20, 22, 19 | 80, 75, 64 | 75, 76, 72 | 9,700 to 10,400 | 21 to 24 |
| by lateness | 22, 22, 21 | 92, 75, 65 | 75, 74, 75 | 8,900 to 9,100 | 24 to 25 |
| **4 ms** | 24, 24 | 72, 53 | 60, 54 | 5,200 to 5,300 | 42 to 45 |

We had expected the first to win, and it hardly acted. Our reading is that the scheduler favours a thread that has slept, so the broker is the last to
feel a shortage that delays the threads around it. We kept the second, and `718f221` removed the first.

It costs 3 to 7 ms at the median, whether or not processors are scarce, and the gain at p99 is within the spread of so few runs. What it surely buys is
half the messages and twice the idle time. Clusters of six brokers or fewer, and brokers without a crowd of clients, are as they were.

Only reasoned about: rounds in proportion to the time that a commit takes. That would also slow a cluster whose disks are slow, or whose
peers are far away, to save processors that it has to spare.
