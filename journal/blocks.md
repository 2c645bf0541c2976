# Blocks in place of batches, and what a batch costs without them

2027-01-10. Current. **Replicating blocks lost. What was kept saves about 5 of an event's 80 µs on a busy machine, so the target of half is missed.** No format has changed.

**The problem.** An event of the fleet cost three replicas about 90 µs, half of it in user space, where a prototype without Kafka's protocol or recovery spends 3.
The same bytes in large batches cost 7. We estimated that followers which journal whole blocks, and take their batches later, would save 20.

## Method

    hawser-bench speed fleet --systems hawser --brokers 3 --rate 30000 --retention 2 --data /dev/shm \
        --set storage.journal_file_bytes=8MiB --set storage.sort_delay=60s --set broker.stall_timeout=30s --set controller.broker_session_timeout=30s

**Every figure is from an overloaded 32-core VM** without hardware counters. It is `perf`'s samples of 8 to 26 s, in µs for an event, without the kernel's clearing of fresh pages.
The variants ran at the same time on the same cores. Two clusters of one build still differed by 1 to 2 µs, and by more when threads starved, since steps then grow.

A better way came late: one build that switches between two paths every 330 ms, with the samples sorted by their time. The kernel's shares then agreed within 0.3 µs.

## Where the time went

The profile is flat, and its functions are those that first touch something. These are percentages of all samples, in user space, on six brokers at 60,000 a second.

| settling | decoding feeds and pulls | encoding them | posting them | the catalog | framing and checksums | the journal's other work | clients, and the rest of the step | kernel |
|---|---|---|---|---|---|---|---|---|
| 8.6 | 3.2 | 2.5 | 1.0 | 5.0 | 2.8 | 6.2 | 22 | 46 |

## Blocks

`9cf35ed5` is a crude version, which survives no failover, and `8eca4b65` reverts it. `HAWSER_BLOCKS` chooses the row.

| three brokers, three runs | broker's threads, user | journals, user | all |
|---|---|---|---|
| 0: as it was | 35.2, 34.0, 39.6 | 12.8, 13.0, 16.1 | 83.5, 81.9, 92.3 |
| 1: a follower journals and acknowledges without a visit to its replicas, which take their batches every 200 ms. Catalogs take theirs in bulk | 34.1, 33.0, 38.5 | 9.9, 10.3, 12.5 | 77.9, 76.6, 87.1 |
| 2: one opaque frame for each feed and disk, which **nothing ever takes** | 31.9, 30.2, 35.9 | 7.5, 7.4, 9.5 | 71.3, 69.4, 79.9 |

On six brokers, row 1 took 78.8 to 75.4, and row 2 took 82.7 to 73.4. Row 2 is no design, but a bound: a follower without catalog, index or producer state saves 9 to 12 µs.
It still sent a progress for each replica, whose handling is about 1 µs.

- **The follower's part of row 1 gains 0.3 to 1.1 µs.** The rest is the catalog's, which needs no new protocol, and helps the leader too.
- **A block is nearly empty.** It goes to one disk of one peer, and held 2.3 and 2.1 batches in two runs on six brokers of four disks. On 15 brokers of twelve disks it held 1.2. Framing once would save little there, and shorter rounds would leave less.
- Folding is not free. Each batch must still reach its producer's entry, and by then both have left the cache.

So a microsecond would have bought a second state for every follower, to be reconciled before each election, read and truncation. We did not write its invariants or simulate it.

## What was kept

| change | commit | gain by itself, µs | from |
|---|---|---|---|
| The catalog takes durable batches in bulk: at 512 KiB, or before anybody looks at a log | `4e833548` | 2.7 to 3.6 | the journals' column above, and one pair on six brokers |
| One batch needs no list, and a follower keeps its tail's room | `4ee423f9` | none seen | The allocator lost about 1.5 and `memmove` gained 1.2, since each item is now 144 bytes |
| A small step uses one set of lists, and only the disks that it writes to | `c7d80cb7` | none seen, with four disks and rounds of 1 ms | With the row above, a step's allocations for a request fell from 24.4 to 11.0 in the simulator. It is meant for twelve disks and short steps, and was not timed there |
| No second thread for the shards below six cores | the same | not timed | On 50 machines of four cores that thread ran for 6 s and waited for a core for 42, with the step waiting for it |
| A feed's small batches share allocations of up to 16 KiB | `c284f037` | 0.5 to 1.5 | two pairs, and the allocator's symbols |
| Bodies are prefetched ahead of their checksums | `c548cbbe` | 0.6 to 0.8 | the journals' share, two pairs |
| Tails are evicted a megabyte at a time, and know their start | `4b4782c0` | 0 to 1.6 | the brokers' share in the same pairs, which is within the noise |
| The catalog prefetches 16 logs together | `63b838c6` | 0.15 to 0.2 | switching, on the fleet and on dense |

All but the last, against `b40d1411`, in user space: 57.3 to 54.2, 55.7 to 51.1, and 57.9 to 48.6 with starved threads. On a quiet machine, with the other changes of the same day and disks in memory, the fleet took 4.9, 4.8 and 4.9 cores, against 5.3, 4.9 and 5.2. Those runs lasted 6 s, and their ranges touch. No quiet run has timed these changes alone.

**The price is memory.** A disk holds up to 512 KiB more of bodies, and a long-lived batch keeps up to 16 KiB. In one pair the largest node had 174 MB against 167.
An append that does not follow its log, which only our own bug could make, now panics when it is filed, and so after it has been reported durable.

## What else lost

**Settling only a replica's role** when it learns only of an fsync. `f7b91cbe` has it, and `5125d5df` takes it back. A replica is 2 KB, and a leader with its peers 1.1 KB more, and each of a batch's eight or more visits prefetches all of that.
The short visit touched about a third. By switching, it took the broker's threads from 31.5 to 31.3 on the fleet, and from 33.2 to 32.3 on dense at 40,000 a second. We suppose that those visits come a few milliseconds after the append, and find the replica in the cache.
It needed a second rule about what may stay unsettled, and the first assertion of that rule failed in one seed of ten, over a page that a jump waits for.

Huge pages gained 2 µs in one pair.

## Wrong guesses

- That followers' replicas were most of the cost. Without them, and without their catalog and index, seven eighths remain.
- That fewer allocations must be quicker. What costs is a cache line that is cold, whether the allocator or a copy touches it first.
- That disks in memory are calm. This VM gives free pages back to its host, so a new journal file of 64 MiB stalled disks for seconds. Hence the small files above.

## What stands in the way

From the append to the commit, an event still takes about 22 µs in user space: settling and posts 8.5, journals 9.7, and the links' encoding, decoding and copies about 4. No function has a tenth of that, but for `memmove`.
The kernel has another 27, mostly for sockets, and the clients' side has the rest. So even the prototype's 3 in place of those 22 would not halve an event. That also takes fewer system calls for each request and message.

What is left to try here is a microsecond or less each:

- A catalog that keeps no bodies, so that they are freed by the thread that made them. Reads and rewrites of uncommitted batches would then need the journal.
- Posts of 48 bytes, with a feed's steps in a queue of their own.
- No visit for a bare high watermark, which a quiet partition pays three times for each batch. Sending it later [was refused](slim-step.md#what-did-not-help).
