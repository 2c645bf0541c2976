# How a broker's work is dealt to threads

Date: 2027-01-04. Status: partly superseded by [network-threads.md](network-threads.md) and [rounds.md](rounds.md). First written with the code of commit 6e77eda.
Both designs are in d6ee31c, and ab1349f removed the loser.
The command lines behind its figures were not recorded.

## The problem

The main load is thousands of producers sending about 1.5 KB a request. The first profile put over a
quarter of a broker's time in the kernel's wake-up paths (`finish_task_switch` and the unlock after
a wake-up), far ahead of any function of ours. So the questions were who wakes whom, and how often.

All figures are from a quiet 32-core machine shared with the generator: 6 brokers with 4 disks each,
cores summed over the cluster, **one run of 4 to 6 seconds each**. CPU repeated within a few percent.
p99 did not, because it follows the device: one configuration gave 32 ms and 37 ms, and at 200,000/s
72 ms and 40 ms. We trusted only CPU and the median.

## Sockets on the state machine's thread, or beside it

Both were built. Commit d6ee31c has both, under `process.network_threads`; the commit "Remove the
network threads, which cost more than they gave" took the second out.

| network threads | fleet 60,000/s: cores, p50 | fleet 200,000/s | depot 100,000/s | depot 250,000/s |
|---|---|---|---|---|
| none | 5.8, 11.6 ms | 8.4, 22 ms | 8.8, 17 ms | 8.8, 175 ms (p99 293) |
| 1 | 5.6, 14.9 ms | 8.2, 22 ms | | |
| 2 | 6.1, 14.5 ms | 9.1, 22 ms | 10.2, 24 ms | 14.4, 57 ms (p99 160) |
| none, no resting | 7.5, 8.3 ms | 8.7, 17 ms | | |
| 1, no resting | 9.0, 8.7 ms | 10.5, 15 ms | | |

Firehose, with disks in memory and 800,000/s offered, took 404,000/s with none and 358,000/s with 2.

A thread apart costs either a fifth more CPU or, once both threads rest, 3 ms more. We kept one
thread. **The price is in the last column:** when that thread is saturated, here near 26,000 requests
a second for each broker, network threads do give a shorter queue. Neither way kept p99 within
100 ms there, and we did not search for the highest rate of each. If a broker must take more, this
is the first thing to bring back. (It [came back](network-threads.md).)

## Resting between rounds

Left alone (on a busy machine), a broker stepped 5,700 times a second for 6,100 requests, and each step means a sync on
some disk and a message to some peers. Now, while dozens of connections are busy, the thread sleeps
out the rest of `process.round_interval` after each round. It sleeps outside the event loop, so what
arrives meanwhile wakes nobody. A few clients never meet this.

| interval | 60,000/s: cores, p50 | 200,000/s: cores, p50 |
|---|---|---|
| none | 7.5, 8.3 ms | 8.7, 17 ms |
| 0.5 ms | 6.1, 9.7 ms | 7.9, 17 ms |
| **1 ms** | 5.8, 11.6 ms | 8.4, 22 ms |
| 2 ms | 4.5, 14.0 ms | 7.2, 21 ms |

A write passes through four rounds on two brokers, so each millisecond costs about three. There is no
knee; 1 ms is a compromise, [for six brokers](rounds.md). Under heavy load rounds are long anyway, and resting hardly matters.

## The allocator

| | 60,000/s: cores, largest node | 200,000/s | idle, 400 copies on 12 disks (private memory) |
|---|---|---|---|
| glibc | 7.1, 101 MB | 11.2, 138 MB | 7 MB |
| jemalloc | 5.9, 122 MB | 8.4, 145 MB | 13 MB |
| mimalloc | 5.8, 166 MB | 8.4, 203 MB | 48 MB |
| **mimalloc without huge pages** | 6.3, 129 MB | 10.0, 186 MB | 12 MB |

The last row is from a later commit and another sitting, so its cores are not strictly
comparable; giving up huge pages may well cost something. With them an idle broker broke its 50 MB.
jemalloc is at least as good, but needs `make` to build, and mimalloc needs only a C compiler.

Idle, that broker took 15 MB in all with glibc, 20 MB now, and 0.6% of a core. An idle connection
takes 3 KB, measured with 18,000 of them.

## Metadata must not share a thread with the quorum

We gave control messages their own thread, and thought that enough. Then 150 brokers with 20,000
partitions were killed and restarted, and the controllers held eight elections in nine seconds. Each
broker needed a 2 MB snapshot, each snapshot was encoded apart, and Raft's heartbeats waited behind
all of them.

The first cure made it worse. A thread of its own for those links, with a cache of the last snapshot,
hardly ever hit, since the metadata changed between any two brokers' requests. On a machine that was
badly overloaded besides, the queue grew to gigabytes, brokers went unanswered, and the controllers
passed the lead round for ten minutes. What worked was to make the messages themselves the same: one
snapshot is reused, each change travels alone, and each is encoded once. On the quiet machine the
same restart is then healthy in 2 s, with one election (two runs).

## TLS

400 MB written and read once by kcat, three copies, disks in memory, on a busy machine; the cluster's
CPU seconds in three alternating runs:

| plain | TLS for clients | for clients and between nodes |
|---|---|---|
| 4.9, 5.2, 4.9 | 5.5, 4.7, 5.2 | 6.5, 5.7, 6.5 |
