# Network threads that come with the load

Date: 2027-01-04. Status: current, but for the journals' rest, which [one-clock.md](one-clock.md) replaces, and for [when threads come and what they take](hand-offs.md). First written with the code of commit 5f48517.
All three designs are in bc4a042, and 45f04ef removed the loser.
The command lines behind its figures were not recorded.

## The problem

One thread ran the state machine and served every socket ([why](threads.md)). On the depot load it
was full at about 100,000 events a second on six brokers. Its profile was flat: a third in the kernel's
TCP, a tenth in our connections, and the rest in the state machine, nearly all of that waiting for memory.
No one function was worth more than a few percent, so tuning could not give three times the rate.

Unless it says otherwise, each figure is **one run of 4 s** on a quiet 32-core machine shared with the
generator. Cores are summed over the cluster, and waits are in ms.

## Three ways to deal out the sockets

Commit bc4a042 has all three; commit 45f04ef took out the
second. The first is still there as `process.network_threads = 0`. One sitting, real disks:

| network threads | fleet 60,000/s: cores, p50 | depot 100,000/s: cores, p50 | depot 200,000/s: p50, p99 | depot 280,000/s: p50, p99 |
|---|---|---|---|---|
| never | as below, since none came | 7.8, 14 | 107, 231 | |
| always two | 6.6, 12.8 | 10.5, 15 | | 43, 118 |
| **as needed** | 5.2, 11.6 | 9.8, 17 | 31, 98 | 88, 532 |

The host was short of processors during the last row's depot runs (36 s of waiting against 6), so they
say little. Under such a load the last two rows are the same design anyway. What decided it is the first
column: threads that are not needed cost a quarter more CPU and a millisecond.

So a connection or a live link is a task that can move. The broker measures its threads' processor time
five times a second, and calls in one more whenever those that serve sockets pass 0.8 of a core each. A
machine with no core to spare never gives a thread that much, and so never pays for more threads. To
test the moving, we had it choose a random number of threads every 15 ms, and ran four of the torture
stories and the tests of real processes. It caused no failure.

**Shards** (several state machines in one broker) were only reasoned about. A request, a fetch session
and a stream between two brokers each span partitions, so all three would have to be split and joined
again. With the sockets gone from it, the state machine took 0.6 of a core on the fleet at 450,000/s and
0.8 on the depot at 320,000/s, with disks in memory. It is the next limit on the depot; the device comes
first on the fleet.

## Journals rest too

On real disks the journals' threads took 1.8 cores at 60,000/s, for a sync on each of 24 disks in each
round. Now a journal sleeps out `process.sync_interval` while there is a crowd, which also spares the
broker's thread from waking it. The fleet at 60,000/s; two runs on each cluster:

| between rounds, syncs | cores | p50 | p99 |
|---|---|---|---|
| 1 ms, none | 6.0, 6.0, 6.0, 6.0 | 10.8, 10.7, 11.3, 11.3 | 45, 25, 40, 21 |
| **1 ms, 2 ms** | 4.8, 5.2, 5.4, 5.2 | 11.3, 11.6, 11.9, 11.7 | 18, 20, 27, 24 |
| 1 ms, 3 ms | 4.9, 5.1 | 12.2, 12.3 | 18, 17 |
| 0.5 ms, 2 ms | 5.9, 5.8 | 9.7, 9.9 | 19, 21 |

We expected to pay for the CPU at p99. It got better instead, presumably because the one device has
fewer flushes to do. With disks in memory and no such rest, p99 was 12 ms.

## Before and after

Commits 3f08b5d and 0c93033 in turn, three times each, with real disks and the same generator. The later
one also has the disks' deferring, so this is not the threads' doing alone. The fleet ran twice each time.

| | before: p50 | p99 | cores | after: p50 | p99 | cores |
|---|---|---|---|---|---|---|
| depot 100,000/s | 15 to 20 | 91 to 134 | 8.3 to 8.6 | 16 | 36 to 59 | 9.1 to 9.4 |
| depot 200,000/s | 101 to 118 | 211 to 346 | 7.7 to 7.8 | 23 to 25 | 97 to 123 | 13.6 to 14.6 |
| depot 290,000/s | 162 to 176 | 285 to 309 | 8.0 to 8.1 | 27 to 33 | 65 to 96 | 15.9 to 16.5 |
| fleet 60,000/s | 10.4 to 11.2 | 18 to 52 | 5.6 to 6.0 | 11.6 to 12.3 | 16 to 47 | 5.5 to 6.1 |

The depot meets 100 ms at 290,000 but not reliably at 200,000, so **no highest rate follows from this**.
With disks in memory its p99 at 200,000 was 30 to 44, so the rest has to do with the disks. On the fleet,
what resting journals saved does not show here. A profile on a busy machine found the journals writing
through the page cache, as they do when they defer, at twice the CPU.

## Smaller things, not measured apart

Followers no longer keep the producers of uncommitted batches, which was a second look into a table too
large for any cache; they fold those few batches when elected. Tails are searched from their end. Large
batches pass between brokers without being copied on either side.

## What we left

With disks in memory, in one sitting:

| build | fleet 60,000/s: cores, node MB | fleet 300,000/s: cores | depot 200,000/s: cores | depot 320,000/s: p50, p99 |
|---|---|---|---|---|
| **as it is** | 4.4, 132 | 12.3 | 14.6 | 49, 111 |
| fat LTO, one codegen unit | 4.5, 129 | 12.4 | 13.5 | 33, 86 |
| huge pages | 4.1, 168 | 11.4 | 13.1 | 23, 69 |

The first row's depot run met a busy host. LTO gained nothing on the fleet, as code that waits for memory
should not, and it would be paid for again by every test binary. Huge pages save about 7% of the CPU, but
take an idle broker to its limit of 50 MB and a busy one past 150.

## The generator

It takes about 7 cores for the depot at 290,000/s and 6 for the fleet at 600,000/s. With 8 threads its p99
lag on the depot passed 10 ms at 380,000/s, so it now has one for every three cores; its lag at 290,000/s
is 6 to 7 ms. It has not been shown to keep up with a depot beyond 380,000/s. With `--eager-readers` it
fetches as librdkafka does, with no session and no pause. That cost the fleet at 60,000/s 0.8 of a core.

## A wrong guess

The firehose made only 400 MB/s with disks in memory, and we blamed our copies. They were 14% of the
broker's thread. 68% was the kernel clearing fresh pages (on a busy machine). We take it that files in
memory had used up the pages that the VM's host had backed, and that it was slow to back new ones. With the VM's memory touched
beforehand, and network threads, it made 1,690 MB/s.

## Not measured

A machine of two cores, and 150 brokers on one machine. A single stock producer was tried once, on a
busy machine, and was no slower.
