# What the machines allow, and where an event's time goes

Date: 2027-01-05. Status: current.

**The problem.** On six four-core VMs with fast disks, the fleet load missed a p99 of 100 ms somewhere above 200,000 events a second,
although each broker used only one core. We did not know how much of that was Hawser, and how much the VMs.

**The outcome.** We now know the ceiling, and most of where the time goes. **None of the changes that we tried was worth keeping, so the broker is unchanged.**

Hawser was commit d5e044f, except in the runs of the probe and the first run, which were of 4d4ed4a. Both precede the admission queue.
The VMs' network is tunnelled through their own cores, and their hosts have other tenants: the same run gave a p99 of 63 ms and then of 420.
Runs lasted 6 to 20 s unless we say otherwise. Waits are in ms, and include a linger of 5. [Every run](results/ceiling/runs.txt) is kept.

    hawser-bench stub --id 1 --brokers a:9092,b:9092,... --batching-interval-us 1000     # on each machine, in place of a broker
    hawser-bench speed fleet --rate 60000,300000 --seconds 8 --warm-up 5 --bootstrap ... --hosts ... --generators 5 --meet ... --place 0

## The ceiling

The stub forwards each batch to two peers, waits for their answers, and answers the producer. Readers fetch and check every event as usual.
It has no disk and checks nothing. It has one thread, which never used more than about half a core on average.

| events a second | stub: p50 / p99 | CPU for an event, µs | Hawser, page cache full: p50 / p99 | CPU for an event, µs |
|---|---|---|---|---|
| 60,000 | 9 / 52; 10 / 16 | 13; 15 | 16 / 30, for 60 s | 60 |
| 260,000 | | | 32 / 63; 35 / 420; 29 / 68; and 38 / 131 for 60 s | 23 to 24 |
| 300,000 | 11 / 42 | 6 | 31 to 44 / 78 to 249 in six runs; and 44 / 401 for 60 s | 18 to 21 |
| 400,000 | 13 / 38; 17 / 104 | 6 | | |
| 440,000; 480,000 | 15 / 38; 16 / 82 | 5 | | |
| 500,000; 530,000 | 21 / 309; 20 / 106 | 5 | | |

So the ceiling is **400,000 to 480,000 a second**, in short runs on two clusters. Beside the stub, the tunnel takes about 1.5 of a machine's four cores.
At 60,000 a second, 9 ms of the median wait belong to the linger, the generator, the network and batching at 1 ms.

## Where the time goes

These are means, from the least to the greatest among six brokers, taken with [temporary timestamps](results/ceiling/probe.patch)
(which apply to d5e044f; [the raw figures](results/ceiling/stages.txt)). The rows overlap, so they do not add up.

| stage | 60,000/s | 200,000/s | 260,000/s, page cache full, no sorting, no pacer gap |
|---|---|---|---|
| the whole wait, at the median | 14 | 34 | 22 |
| from reading a request to the step that takes it | 0.2 to 0.3 | 0.3 to 0.5 | 0.3 to 0.7 |
| **from that step to the response** | 7.0 to 7.7 | 23 to 27 | 13 to 16 |
| from sending a feed to the pull that acknowledges it | 4.1 to 4.8 | 11 | 8 to 10 |
| from submitting a write to learning that it is durable | 2.1 to 2.5 | 3.5 to 16 | 2.6 to 3.2 |
| of which the gap that the storage pacer leaves between group commits | 0 | 0 to 6.9 | 0 |
| of which the write to the page cache | under 0.1 | 0.7 to 2.7 | 0.1 to 0.2 |
| of which the fsync | 0.3 to 0.5 | 0.5 to 1.0 | 0.5 to 0.7 |
| one round of the broker's thread | 1.2 to 1.3 | 1.5 to 2.2 | 1.2 to 1.8 |
| one step of the state machine | 0.1 to 0.3 | 0.3 to 0.7 | 0.3 to 0.6 |

The fsync is a small part. At 60,000 a second most of the wait is for the next round or the next group commit, which is [the price of batching](rounds.md).
Under load the largest part is the round trip to the followers: TCP's own smoothed round trip was 4.5 to 5 ms at 260,000 a second, against a least of 1.2.
And a commit waits for the slowest of three brokers, so the slowest machine sets the pace for half of the partitions.

## Where the CPU goes

At 60,000 a second an event costs 57 to 65 µs, and 44 to 53 with sorting put off. While nothing was being sorted, one broker's profile was:

| | user space | kernel |
|---|---|---|
| the broker's thread | 46% | 27%, of which sending is 11 and receiving 6 |
| the journal's thread | 12% | 15%, of which the fsync is 10 |

The profile is flat. Switching to threads and waking them is about 13% of it. The costliest function of ours, the search for a producer, is 2.5%.
Copies of memory are about 3%, and the allocator about 4%. A fifth of Kafka's CPU is 30 µs, and the stub alone takes 14.

## The bottlenecks, in the order in which we met them

1. **The storage pacer slowed two fast disks of six.** It left 6 ms between group commits on average, and 40 at most (commit 4d4ed4a). With that gap forced to zero the median at 200,000 a second
   fell from 34 to 27 ms, and p99 rose from 94 to 145, in one run each. Commit 333b430 then retuned the pacer. We did not measure the gap again.
2. **Memory that a VM touches for the first time.** A group commit's write took 1 to 2.5 ms at 260,000 a second, and direct I/O cut the cost of an event from 28 to 21 µs.
   We nearly changed the journal for that. But the benchmark begins with an empty page cache, and we take it that the host must back each new page. With the page cache filled beforehand,
   as a long-running broker's is, the same write took 0.1 to 0.2 ms, and an event 21 and 24 µs. Direct I/O would also send the sorter and lagging consumers to the device. So the journal stays buffered.
   **Fill the page cache before a short run on a VM,** by reading a sparse file of the size of its memory. The later runs did.
3. **Threads wait for a core.** At 300,000 a second, the busiest thread runs for 44 to 72% of the time and is runnable but waiting for 14 to 43%, while about 1.2 cores of the four are idle.
   So it is nearly always busy, although its CPU time does not show that. We take this to be the limit that remains, but we do not know why Linux leaves those cores idle.

## What did not help

The options took turns, with the page cache full unless we say otherwise.

| change | without | with | |
|---|---|---|---|
| CUBIC instead of BBR between nodes: p99 at 260,000/s | 63, 420, 68 | 70, 65, 53 | Built in b2f488b, and removed in c41b88b |
| the same at 300,000/s, on another cluster | 78, 249, 100 | 240, 205, 138 | Three earlier comparisons had all favoured leaving BBR. That was our wrong guess |
| always one; two network threads: p99 at 300,000/s | 198, 96 | 105, 414; 135, 365 | |
| the maintenance thread at nice 10: the same | 91, 90 | 162, 73 | With no sorting at all, 85 and 107 |
| the broker at nice -15: the same | 150, 124, 135 | 139, 168, 119 | Threads waited for a core as long as before |
| a scheduler slice of 0.3 ms: the same | 150, 124, 135 | 87, 93, 176 | Likewise |
| fat LTO and one codegen unit: µs at 60,000/s | 58, 59, 65 | 55, 58, 61 | 4% less. Its build took nine minutes on a busy machine, and each test binary would link as slowly |
| jemalloc: the same, with no sorting | 52, 49, 51 | 49, 50, 52 | |
| huge pages: the same, page cache empty | 53, 51 | 46, 51 | They [cost memory](network-threads.md#what-we-left) |
| `process.batching_interval=2ms` and `process.fsync_interval=4ms`: µs at 60,000/s | 60, 61, 63 | 53, 58, 53 | 11% less CPU, for 3 ms more at the median. We kept the defaults |

## Against the targets

Kafka ran once, on the same machines, with a full page cache and CUBIC. At 60,000 a second it had a p99 of 198 ms and took 152 µs for an event. Elsewhere it has held 55,000 to 66,000.

| target | result |
|---|---|
| Six times Kafka's rate, or 80% of the ceiling: 320,000 or more | **Missed.** 260,000 usually passes for 10 s, which is 55 to 65% of the ceiling, but it failed for 60 s. We did not search below that |
| A fifth of Kafka's CPU at 60,000 a second | **Missed.** Two fifths: 60 µs against 152 |
| A quarter of Kafka's p99 there, with p99.9 within three times p99 | Met in the one run of 60 s: 30 ms, and 69 at p99.9. Shorter runs with the default settings gave a p99 of 22 to 75 |
| Eight cores carry 1.7 times what four do | **Not shown.** Eight-core brokers kept up with 480,000 at a median of 40, but no run with the defaults had a p99 within 100 ms, even at 300,000. Neither had the stub's, from 440,000 up: two of the six hosts stole 22 and 32% of their CPU time |

On the eight-core brokers at 420,000 a second, p99 was 97, 209 and 672 ms with sorting put off. With sorting it was 700, 811 and, once, more than one event in a hundred never answered in time.
So sorting may be the next limit there. Those machines were too unsteady to tell.

**Not tried:** io_uring, several state machines in a broker, fewer messages between brokers, fewer copies and allocations, and the standard, depot and firehose loads.
The state machine's steps filled less than half of its thread's time at 260,000 a second, so several of them would not help the fleet yet.
