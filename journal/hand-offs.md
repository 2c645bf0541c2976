# Hand-offs, system calls and memory

2027-01-10. Current. It changes when [network threads](network-threads.md) come, and what they take.

**The outcome.** Brokers whose cores are shared carry about twice the rate within 100 ms, and others answer sooner near their limit. **An event's CPU has hardly changed, so the target of half is missed.**

**Method.** *Quiet* runs had a 32-core VM to themselves, and are **one run of 4 s for each rate**, with disks in memory. Their cells are thousands of requests a second, and p50 / p99 in ms.
*Busy* ones shared such a machine with compilers, and count only for profiles and counts. All builds were incremental.

    hawser-bench speed fleet --systems hawser --brokers 3 --producers 2400 --linger-ms 0 --broker-cores 2 --rate ... --retention 2 --data /dev/shm

## What a request costs in system calls

The fleet at 60,000 events and 39,000 requests a second, on six brokers, traced for a second (busy):

| for each request | calls | |
|---|---|---|
| clients' sockets | 2.2 | one `recv` and one `send`. Under 150 a second of any call failed, so no read finds nothing |
| links | 1.0 | 700 writes a second on each, which is less than one a round |
| `epoll_wait` and sleeps | 0.8 | |
| journals | 2.3 | for each group commit two writes, two fsyncs, three `statx` and a sleep |

**A wrong guess:** that there were calls to remove. The broker's thread already served its links and clients itself, and ran each round to completion. Only longer rounds would make fewer.

**io_uring was not built.** In the roofline's prototype, which is nine tenths kernel, a request took 20.0, 19.1 and 20.0 µs with it and 18.2, 18.1 and 18.9 with epoll, at 30,000 a second.
Overloaded it took 7.8 to 9.5 against 6.4 to 10.6 (busy). Here it could replace entering the kernel, finding the file and polling, which were about 4% of a profile.
The rest is TCP. And container runtimes forbid it by default, so it would need a fallback.

## The two changes

**The links stay on the broker's thread** until that is full without its clients. A commit passes them four times. On a network thread each pass was a hand-off to a thread that sleeps, and that has hundreds of clients to serve first.

**Threads are added by how little a thread rests,** and not by its CPU time. On separate machines a broker's thread computed for 0.67 of the time and waited for its core for 0.22, with 1.5 cores idle. It never reached 0.8, so it got no help.
The slower the machine, the later it did. A thread that gets under 0.4 of a core still gets none, since then there is no core for a helper either.

To stand for such machines, a more urgent process took 45% of each broker's four cores, in bursts of a millisecond (quiet):

| events a second | 80,000 | 140,000 | 200,000 | 260,000 |
|---|---|---|---|---|
| before | 46; 105 / 189 | 49; 214 / 432 | 41; 705 / 3,801 | 35; 606 / never |
| threads by rest | 61; 20 / 47 | 86; 44 / 96 | 99; 67 / 139 | 98; 101 / 202 |
| **and the links stay** | 64; 14 / 31 | 97; 23 / 52 | 110; 48 / 106 | 112; 75 / 145 |
| and the broker's thread writes the answers to Produce | 61; 22 / 48 | 81; 56 / 118 | 91; 81 / 155 | 95; 105 / 198 |
| or, scheduler slices of 0.4 ms for it and 0.1 for journals | 63; 16 / 33 | 88; 39 / 87 | 99; 68 / 136 | 99; 99 / 191 |

With two cores of their own for each broker (quiet):

| events a second | 100,000 | 140,000 | 180,000 | 220,000 |
|---|---|---|---|---|
| before | 80; 11 / 28 | 95; 27 / 68 | 109; 37 / 89 | 125; 39 / 84 |
| threads by rest | 79; 13 / 30 | 93; 31 / 82 | 98; 56 / 122 | 104; 71 / 142 |
| **and the links stay** | 82; 8.6 / 27 | 104; 14 / 40 | 114; 28 / 82 | 120; 43 / 117 |
| and the answers | 77; 17 / 35 | 88; 40 / 79 | 92; 67 / 154 | 92; 95 / 189 |
| or the slices | 77; 15 / 57 | 92; 31 / 84 | 107; 37 / 126 | 115; 50 / 131 |

In another sitting the links alone took 150,000 from 22 / 68 to 12 / 34, and 250,000 from 49 / 107 to 37 / 91. **So the wait halves below the limit, and the limit of two cores has not moved:** it is their CPU.
The first two rows should be alike there, which shows the noise. On six separate machines, in steps of 14 s, no variant could be told from another: the hosts' own echo varied from 6 to 14 ms, and leaders changed during most steps.

**The price:** more threads sooner. On those machines an event took 33 µs against 31 at 200,000 a second, and 25 against 23 at 300,000.

`2d774e8f` has the two that lost, and a third: prefetching a connection's socket, slots and account before its read. That cost 0.2 µs an event and saved no more (busy).
`274b9807` reverts it. To build it, keep `waits_of` and `prefetch_parts` of a merge conflict that was left in `pipeline.rs`.

## Where the fleet's CPU rose

At full length an event took 110 to 140 µs, against about 90 for `ea781db6`. These are cores by thread, over 4 s near the start of a quiet run of the fleet with its 24 folders on one device. One run each.

| | brokers' threads | journals | network threads |
|---|---|---|---|
| `ea781db6` | 3.66 | 2.68 | none |
| as it was, twice | 3.51, 3.23 | 2.31, 2.17 | **0.94, 1.03** |
| all folders together, every 2 ms | 3.80 | 2.49 | 0.34 |
| every 4 | 3.35 | 2.03 | none |
| every 8 | 3.59 | 1.37 | none |
| every 8, and rounds of 2 ms | 2.74 | 1.29 | none |

- **`ea781db6` is no cheaper while it answers as soon.** Here its threads take 106 µs an event. We infer that its 90 comes later, when sorting has filled the device, and waits of 27 to 44 ms gather larger commits.
- **Network threads took a core, or 16 µs, and relieved nobody.** A broker's thread is at 0.57 on average. One review of 200 ms above 0.8 adds a helper, as the first connections may. It left only when the two together were under 0.65, which the hand-offs alone prevent.

So the first helper now needs two reviews, and a lone helper below half a core is removed on trial after 20 s. If it is needed again within as long, the next trial comes after 160 s, and then after 21 minutes. A trial that fails leaves the broker's thread full for 200 ms.
**What that gains was not timed by itself.**

## Memory

With 30,000 events a second on three brokers, this build and `ea781db6` both settled at 195 to 200 MB (busy). **So we could not reproduce [the scorecard's rise by a third](scorecard.md#the-fleet-after-the-work-on-waiting-and-cost).**
That figure is a peak, and one stall of the disks took a broker from 195 to between 260 and 320. We suspect such stalls. The scrub adds 2.5 MB for each disk, since it now checks journal files.

With the packing below, `card small` had 271 MB against 258, and 39 against 36 when idle. Both runs were short, and the host took time from them. **That still misses the target.**
The idle part is the program's own pages, which nodes of one machine share: 29.0 MB against 25.1, beside 6.0 MB of heap and stacks against 5.8.

On the quiet row `fleet`, in three turns, `535723fe` then had **242, 249 and 243 MB against 300, 323 and 307** for `7c60230f`, at 140, 113 and 110 µs an event against 126, 124 and 112. `ea781db6` has had 222 to 279.
No run had a stall, so our suspicion was wrong. That build has other work too, such as checkpoints that copy less, and we do not know which change saved the memory.

A sampling allocator found 90 MB in use, of 170 MB of heap. The tails had 50 of them, in 83 MB of the allocator's pages. Under overload it was 169 of 350.

| | heap, MB | CPU |
|---|---|---|
| mimalloc | 168, 172 | |
| jemalloc, preloaded | 148, 156 | the same, within 2% of user over kernel time |
| tcmalloc, preloaded | 154, 156 | the same |
| at 20,000 a second: before | 140 to 147 | |
| **small bodies are packed as they are appended** | 131 to 135 | about 2% less in user space, together with the next paragraph's change |

**A wrong guess:** that an allocator with a cache of the last freed blocks would be quicker. Each took 3 µs an event. jemalloc would save a tenth of the memory, and needs `make` to build.
Packing at the append costs a copy on the broker's thread, but then only batches that were accepted share a pack, so refused ones cannot make the tails larger than their budget.

A Fetch also no longer reads each batch's first bytes, to learn whether it is empty.

## Dense, huge pages and shards

Three brokers of eight cores, with 18,000 producers since the generator could open no more files (quiet):

| events a second | 150,000 | 200,000 | 250,000 | 300,000 |
|---|---|---|---|---|
| before | 111; 24 / 66 | 140; 39 / 109 | 164; 67 / 150 | 183; 88 / 186 |
| **now** | 111; 17 / 32 | 142; 30 / 55 | 166; 60 / 114 | 182; 98 / 175 |
| with `MIMALLOC_ALLOW_THP=1` | 111; 19 / 45 | 142; 25 / 45 | 172; 31 / 52 | 192; 64 / 111 |
| now, in cores of one broker: its thread; shards'; network; journals | 0.73; 0.29; 1.6; 0.7 | 0.85; 0.52; 2.0; 0.8 | 0.89; 0.59; 2.2; 0.8 | 0.87; 0.57; 2.4; 0.9 |

**One thread is dense's limit.** From 250,000 on it is full, while a broker uses 4.9 of its eight cores. In a busy profile, settling was half of its work, and that is shared out already. Shards that own their requests were not built.

**Huge pages stay off,** though they took 250,000 from a miss to a pass for no more memory. `6374142c` turns them on once a broker of five cores or more is busy, and lets four threads settle on eight cores.
It costs every process 2 MB, and `c2264982` reverts it. In quiet runs of 7 s neither part gained. We suppose that the heap has its small pages by then, which the kernel merges only slowly.

| p50 / p99, with packing | 250,000 | 300,000 |
|---|---|---|
| no huge pages | 62 / 98 | 77 / 126 |
| huge pages once busy | 82 / 145 | 113 / 217 |
| and four threads | 62 / 119 | 85 / 146 |

These rows differ about as much as those above, so the gain of huge pages from the start needs more runs too.

## What stands in the way

At the limit of two cores a request of nearly two events costs the cluster 40 to 45 µs. On the same kind of processor, the prototype needs about 10 for a request of one.
In percent of a profile under overload (busy):

| TCP and polling | files in memory | scheduling and faults | clients' side | links | the steps | journals | maintenance |
|---|---|---|---|---|---|---|---|
| 24 | 14 | 8 | 15 | 5 | 15 | 12 | 4 |

So the kernel's share alone is, for an event, about the prototype's whole cost. In user space no function has 2%, but for `memmove`. At 60,000 a second the same code takes twice as long for a request, since each wake-up finds its caches cold.
[Blocks](blocks.md), [leaner requests](lean-requests.md), and here other allocators, packing and prefetching each gained a few percent or nothing.
