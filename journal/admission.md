# One admission queue, and one rule for slow or dead

Date: 2027-01-05. Status: current, but for the floor and the one lock, which were [replaced](admission-by-connection.md). The old code is commit 4d4ed4a; the options were first tried on 7b495db, with the old storage.

Since then, the rule of 1 MB/s for arriving frames has been [replaced](bugs/stalled-requests-stop-large-writes.md), [idle claims make way](bugs/feigned-jam.md),
and [a write is decoded before it is admitted](bugs/refused-batches-are-decompressed.md). The figures below are from before those changes.

## The problem

Each kind of overload had been given a mechanism of its own, and most of them lived in the I/O layer, where the simulator does not go.
On separate machines they also did not work well: at twice its capacity, a light client waited about a second, and a link-bound cluster failed over.

## The inventory

What a request passed, in order. *Sim* says whether the simulator ran it. Storage's own loops are left out.

| check | where it was | constants and settings | sim | now |
|---|---|---|---|---|
| connection limits, eviction, login throttle | `node/clients/admission.rs`, `eviction_pool.rs`, `authenticator/` | `max_connections`, `max_connections_per_address`; 1% reserve | no | kept: hostile input |
| quotas | `node/clients/quotas.rs` | set by the operator | no | kept: Kafka's feature |
| room in the pipeline | `node/clients/pipeline.rs` | `max_requests_in_flight`; one Fetch | no | kept: hostile input |
| turns on a jammed link | `node/clients/intake.rs` | 1 s, 1 MiB, newest first | no | **the queue** |
| memory of arriving frames | `node/clients/budget.rs` | `request_memory_bytes`; 1 MB/s, 2 s | no | kept: hostile input |
| the gate for writes | `node/clients/budget/` | `request_memory_bytes`, `write_queue_time` | no | **the queue** |
| memory of other requests | `node/clients/budget.rs` | `request_memory_bytes`; 32 KiB, 500 ms | no | **the queue** |
| new producers | `node/clients/new_producers.rs` | `new_producers_per_second` | no | kept: hostile input |
| unread responses | `node/clients/unread.rs` | `response_memory_bytes`; 1/16, 5 s | no | kept: hostile input |
| turns for admin requests | `node/clients/admin_turns.rs` | 4 and 4 | no | **the queue** |
| bytes for each step | `node/clients/bulk_limiter.rs` | 256 KiB, 2 KiB, rest 3 x | no | **the queue** |
| time for listings | `node/listings.rs` | 10 ms, rest 2 x | no | kept: hostile input. A listing's cost is known only once it has run |
| no writes behind one that timed out | `broker/commit_waits.rs` | none | yes | kept: it bounds memory |

| feedback loop | where it was | constants and settings | sim | now |
|---|---|---|---|---|
| the window for writes | `node/clients/budget/gate.rs` | 4: floor, interval, growth, weight | no | **the one window** |
| the jam detector and its window | `node/clients/intake/congestion.rs` | 10 | no | **the one window** |
| a follower's usual lag stretches its timeout | `replication/leader/lag.rs` | 4 x, 1/8; `replica_lag_time` | yes | **gone** |
| a reported backlog excuses a follower | `broker/overload_detector.rs` | 100 ms; a quarter of `replica_lag_time` | yes | **gone** |
| a disk's allowance grows with its peers' slowness | the same | 4; `disk_timeout` | yes | **gone**: the allowance is fixed |
| the clock that slows with the peers' disks | the same | 6 group commits, a third of the peers, half-life 3 s | yes | **the one rule** |
| session timeout and probation | `controller/state_machine/liveness.rs` | 2 x, 1.6 x, 60 s; 0.3 to 4.8 s | yes | untouched |
| the pace of backfill | `broker/backfills/pacer.rs` | 16 | yes | untouched: it belongs with moves |
| batching in a crowd; network threads | `node/pace.rs`, `node/io_threads/` | 4 and 3; three settings | no | untouched: they save CPU, and refuse nothing |

## How it was measured

Three machines, each with a broker and a controller, and a fourth for the load. The flood is the fleet at half size: 1,200 producers and 400
partitions, for 25 s. Beside it, 120 light producers each write two events a second, and their p99 includes the onset. In a storm, all nodes are killed
for 12 s, and producers give up on a request after 1 s. The driver is [a patch](results/admission/driver.patch) on 7b495db's benchmark:

    hawser-bench flood HOST:9092 --at UNIX_TIME --rate 80000
    hawser-bench flood HOST:9092 --at UNIX_TIME --rate 12000 --storm --seconds 97 --timeout-ms 1000

| limit | machines |
|---|---|
| CPU | brokers of one core, on which the network is tunnelled too |
| link | two cores; each broker capped at 240 Mbit/s each way, replication included. Its queue is short, and it drops packets of 60 KB |
| disk | two cores; 125 MiB/s and 3,000 IOPS |
| clients' link | two cores; the load machine capped at 480 Mbit/s |

The hosts were shared. The same build on the CPU's machines gave 31,000 to 51,000 a second at different times, so only runs that took turns compare.
Most floods were cut off before they had drained, so their events were not read back. **A figure is one run, unless it says otherwise.**

## Taking the old mechanisms out

| taken out | what happened |
|---|---|
| jam control, clients' link, 21,000/s | calm 25 s after the restart instead of 16 |
| jam control, shared link, 15,000/s | under 2,000 a second were acknowledged; with it about 14,000, which is still less than was offered |
| its turns, leaving a small first window and the dropping of overdue writes | about 8,000 a second on the shared link |
| the slow clock | four of the simulator's overload stories fail |
| its half-life, or the excuse | `every_disk_crawls` fails |
| the excuse, with followers measured on the slow clock instead | all stories pass |
| the usual lag; the growing allowance | all stories pass. With the excuse gone too, nothing shrank in five floods on the CPU and the disk |
| the session timeout's stretch | the 51 stories of stalls, disks and overload pass. It was not tried on real machines, so it stays |

So a storm does need writes to take turns *before they are read*, and that had to go into the queue.

## The queue

`broker/admission.rs` is a state machine without I/O. The node shares it among its connections behind a lock, and the simulator takes
every request through it, in a third of its runs with limits of a few kilobytes. Rates are events a second, and light p99 is in ms.

| option | result |
|---|---|
| the old gate, with a target of 100 ms and a floor of 1 MiB | link: 17,700/s, p99 623 |
| a window that each answer moves, with no intervals | CPU: p99 705. Disk: 1,163. A light write waited a whole group commit for room, and then another for itself |
| **and light connections may overfill it** | CPU: 272. Disk: 303. Link: 520 |
| no half for the oldest writes | CPU: 31,000/s instead of 40,000. Small requests cost more for each byte |
| every large write waits for its turn to arrive, and its claim lapses after 250 ms | the storm on the clients' link never ended: lapsed claims let in more than the link carried |
| **only a connection's first, lapsing after 1 s** | calm after 14 s |
| no claims, but always a small first TCP window | 1,000 to 4,000 a second on the shared link, for 17 s |
| claims, but no small first window | under 3,000 a second on average there |
| newest first instead of oldest; claims that count a third | no difference that we could see |
| a request counts 4 KiB extra; a light connection may be 16 KiB ahead | link: p99 1,500 to 2,900, since two requests a second were no longer light |
| **2 KiB, and 32 KiB** | link: 520 |

Throughput and a light client's latency pull against each other, through the window's extra bytes and its target:

| extra, target | CPU at 80,000/s | disk at 160,000/s | link at 48,000/s: rate, p50 |
|---|---|---|---|
| 512 KiB, 50 ms | 51,000, p99 317 | 88,000, 207 | 17,700, 156 |
| 512 KiB, 75 ms | 48,000, 330 | 91,000, 342 | 18,500, 161 |
| 1 MiB, 50 ms | 50,000, 627 | 91,000, 305 | 20,200, 238 |
| 2 MiB, 30 ms | 46,000, 623 | 97,000, 496 | 22,500, 418 |
| 4 MiB, 30 ms | | | 22,700, 696; eight ISRs shrank |

We first chose 512 KiB and 75 ms. On the log-structured store, taking turns with the old code, that cost a third of the throughput:

| offered | old: rate, light p99 | 512 KiB, 75 ms |
|---|---|---|
| CPU, 80,000/s, three runs | 52,000 to 56,000; 721 to 840 | 33,000 to 37,000; 399 to 485 |
| CPU, 40,000/s | 39,000; 770 | 30,000; 946 |
| disk, 240,000/s, three runs | 108,000 to 124,000; 498 to 610 | 82,000 to 115,000; 191 to 293 |
| disk, 120,000/s | 121,000; 518 | 84,000; 356 |
| link, 48,000/s, three runs | 17,000 to 22,000; 1,647 to 3,408; failed over twice | 18,000 to 19,000; 541 to 610; never failed over |
| storm, shared link, 12,000/s: calm after, two runs | 59 s, 38 s | 32 s, 32 s |
| the same, 15,000/s | not within 83 s | 72 s |
| storm, clients' link, 21,000/s, two runs | 14 s, 14 s | 14 s, 14 s |

A saturated broker takes 100 ms or more over a write whatever its window, so a low target only starves it. Wider ones, in one sitting:

| extra, target | CPU at 80,000/s | disk at 120,000/s | link at 48,000/s |
|---|---|---|---|
| the old code | 47,000; 750 | 116,000; 494 | 22,200; 1,368 |
| 512 KiB, 200 ms | 30,000; 541 | 110,000; 449 | 16,800; 877; failed over |
| 1 MiB, 150 ms | 34,000; 705 | 118,000; 399 | 20,600; 1,286 |
| 2 MiB, 75 ms | 45,000; 791 | 109,000; 1,229 | 22,300; 1,044 |
| **2 MiB, 125 ms** | 46,000; 954 | 120,000; 467 | 21,800; 1,188 |

We chose to keep the throughput, and made the extra bytes proportional to `clients.write_queue_time`, so that this one setting makes the trade.
That the target stretches between distant replicas was only checked against a model (`distant_replicas_are_not_taken_for_overload`). It could stretch
fourfold in all these runs. The model showed it creeping to that limit under a steady overload, so it now stretches twofold at most.

## Old against new

With 2 MiB and 125 ms. The old code's runs are from all three sittings, and lack a later tuning of the disks' pacer that the new code's have.

| offered | old: rate; light p99 | new | new, with 40 ms |
|---|---|---|---|
| CPU, 80,000/s | 47,000 to 56,000; 721 to 864 (five runs) | 45,000 to 49,000; 938 to 958 (three) | 44,000; 410 |
| disk, 240,000/s | 101,000 to 124,000; 498 to 643 (four) | 122,000; 528 and 713 (two) | 89,000; 223 |
| link, 48,000/s | 17,000 to 22,400; 1,360 to 3,408; two of five failed over | 18,000 to 22,400; 1,073 to 1,393; **one of four failed over** | 19,600; 614 |
| storm, shared link, 12,000/s: calm after | 59 s, 38 s | 23 s | |
| the same, 15,000/s | not within 83 s | 66 s | |
| storm, clients' link, 21,000/s | 14 s, 14 s | 17 s | |
| the same, 28,000/s: backlog gone after | 37 s | 51 s | |
| CPU, 40,000/s | 39,000; 770 | 41,000; 688 | |
| disk, 60,000/s, half of its capacity | 60,000; 106 | 60,000; 709, which we did not explain | |

The most that any run acknowledged was 56,000 on the CPU, 124,000 on the disk and 24,000 on the link. The new code keeps 80 to 87% of that on the CPU, 98% on the
disk, and 88 to 93% on the link unless it fails over. Nothing failed over on the CPU or the disk. The new code's failover on the link was of a broker whose
heartbeats did not get through for 1.3 s. They share the link that drops packets, and the rule for disks and followers does not cover them.

**The aim of a light p99 within 250 ms is missed.** A light write no longer waits for its turn, but it waits behind the whole window on the disks and links.
To have both, it would have to overtake there too, which was not built.

## Commits that are slow whatever the window

2027-01-08. On Tidewater the window [starved the busiest producers](bugs/slow-commits-starve-busy-producers.md). To its leader, a cluster that takes 400 ms over any write looks just like a saturated link
with 400 ms of queue. Only a trial tells them apart. So the window has a floor (`broker/admission/floor.rs`, 7d8e2456), which moves by a fifth every three commits, toward the highest rate for each unit of wait.
It replaces the stretch by the fastest write.

The options ran in a throwaway model around the real window. Leaders share one queue, whose speed and latency drift. Each cell is the mean of three seeds, of 180 s. The constants were tuned on these same cases.

| | twofold stretch, as it was | fourfold stretch | **the floor** |
|---|---|---|---|
| twice the load: p50/p99 once admitted, one leader | 302/344 | 548/625 | 183/254 |
| three leaders on one bottleneck | 301/344 | 548/623 | 212/375 |
| six | 302/343 | 549/623 | **411/635** |
| three, with 7 MB/s each | 546/614 | 797/889 | 487/654 |
| every write takes 220 ms; 400: share of the capacity used | 1.00; 0.27 | 1.00; 0.99 | 0.97; 0.91 |
| 60% load, and writes take 200 ms on average, unevenly: longest backlog, s | 2.6 | 2.6 | 0.2 |
| 300 ms; the same with more drift | 101; 89 | 101; 89 | 3.2; 2.3 |
| 400 ms, drifting up to 560, on three leaders | 74 | 11 | **48** |

- **A larger stretch** would have passed the bug's test. But a few quick writes blind it, and it lengthens every overload's queue.
- **Sampling right after a step** used only 0.8 to 0.9 of the capacity at 220 ms. We take it that a step up lets in a burst, which queues behind itself. Waiting two commits cured it.
- **Smaller steps down than up** drifted to the limit under overload: a median of 560 with three leaders.
- **A stricter test for going up** kept six leaders at 217/373, but used only 0.87 at 220 ms. A leader's own step hardly moves a queue that many share, so it is the limit of five times the target that bounds that case.

Real processes ran on four cores of a busy machine, with disks in memory, taking turns with `09256f72`. They show only large differences.

    hawser-bench speed fleet --brokers 3 --producers 600 --rate 60000 --seconds 30      # and hawser fault slow --delay-ms 25, from the start
    hawser-bench storm --shared-link --rate-per-broker 4000 --seconds 22
    hawser-bench overload --rate 200000 --seconds 8 --set storage.journal_file_bytes=16MiB

| | before | the floor |
|---|---|---|
| slow disks: thousands acknowledged | 48, 53, 50 | 59, 58, **47** |
| p50. In every run over 1% was unanswered at the end | 1,892, 1,270, 1,565 | 709, 598, 1,122 |
| a delay of 30 ms for 40 s, which makes commits of about 500: thousands | 36, 36 | 49, 43 |
| storm: calm after, s | never, never, 7 | never, 6, 7 |
| overload: thousands acknowledged | 74, 199, 170 | 88, 147, 202 |
| light p99. Nothing failed over | 807, 410, 469 | 721, 618, 573 |

With a delay of 30 ms, the old code and `clients.write_queue_time=1s` took all 60,000, so near its limit the floor is no match for that setting.
Its first version calmed two storms after 12 s and never, against 9 and 6. That may have been noise, but since 31e24cc4 a write that arrives late suspends the floor for five seconds.
Of longer floods at 240,000, one of each build ended in an error, probably for want of memory. The floods and storms on separate machines were not repeated.

## The rule

A disk or a follower has failed once it is `broker.stall_timeout` behind with its work, on the clock that slows with the peers' disks. The excuse and
the usual lag existed because queues could be seconds long, and admission keeps them to a few hundred milliseconds. Two settings became one.

In the twelve stories of `stalls.rs`, eight runs each, the longest stall of writes is the same as before or 20 ms shorter: 1.28 s for a hung disk, 1.7 s for a pause.
What has changed is that a follower which is cut off *while its peers' group commits take over 200 ms* is found after six of those, as a hung disk already was.
And a follower that trails by 1.2 s on a disk that is the only slow one now leaves the ISR, although it is working.

## Wrong guesses

- **That one window would be much less code.** Apart from tests, the change removes about 110 lines. It is the loops and their constants that are fewer.
- **That a claim should lapse soon,** to spare honest writers from liars. It must last as long as a write can take to arrive. Liars are
  dealt with otherwise: claims take turns only once real writes have been late.
- **That a narrow window would empty a saturated link.** The kernel goes on filling every socket's buffer, 80 MB on each broker, in bursts that make
  replication lose packets: 6 to 10% of its bytes were sent again. Shrinking the buffers of waiting connections was not tried.
- **That lanes could share a step by priority.** A flood of small admin requests then kept a huge request, and all behind it, out for good.
  This was found by reading, and `floods_of_admin_requests_and_of_bulk_requests_do_not_shut_each_other_out` failed until lanes took turns.

Not measured: TLS, stock clients under overload, a long round trip, more than three brokers, and a light client whose requests are over 32 KiB.
Such a request still waits in order of arrival for the memory of arriving frames.
