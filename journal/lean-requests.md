# Lean requests: the connection's task, Fetch, the archive and the build

2027-01-10. Current. **In three quiet turns a fleet event cost about a tenth less, where half was the target.** Reads of large batches are unchanged.

**Method.** *Quiet* is the scorecard on a VM of its own. All else ran on four cores of a machine with a load of 30 to 70, with three brokers and disks in memory, and is **one profile of 6 s each**.
Totals there move by 15% from run to run, so the tables give the disks' threads too, which these changes do not touch. The VMs have no counters of instructions. Figures are µs for an event, over all three brokers.

    hawser-bench speed fleet --brokers 3 --rate 20000 [--groups 10] --bootstrap ...
    perf record -e cpu-clock -F 3000 -g -p BROKERS -- sleep 6

## The problem

A request already took one read and one write (3,575 and 3,163 calls in one traced second), and 13% of a broker's segments were bare acknowledgements. The time in user space was in whichever function first touched a
connection's memory. A fleet's connection is used six times a second, so no cache has it.

## The connection's task

A request woke its task twice. Each wake-up polled a writer, a reader, an idle timer, a watch for silence and one for unread answers.

1. The thread that hands out a step's answers now writes those of Produce requests itself. A request that arrives polls only the reader. The task's memory is prefetched, and usage is counted without copying the client's id (`cab2faa2`).
2. A Produce of one partition has no list on the heap (`2c2e13ed`), and the state of reading a request is allocated for that request, from memory that is in the cache (`6c4d075a`). The task had 3,088 bytes before that.

| fleet at 20,000/s | connections | runtime | allocator | disks' threads | the first three over the fourth |
|---|---|---|---|---|---|
| `b40d1411`, three runs | 7.2, 7.1, 7.8 | 2.0, 2.4, 2.3 | 3.7, 3.7, 4.2 | 9.6, 9.5, 11.0 | 1.34, 1.39, 1.30 |
| with 1, two runs | 4.7, 4.7 | 2.1, 2.2 | 4.6, 4.6 | 12.1, 11.6 | 0.95, 1.00 |
| with 1 and 2, one run | 3.6 | 1.8 | 3.0 | 8.8 | 0.96 |

So 1 saves 3 to 4 µs. **2 shows no gain in time,** and its two halves were not timed apart. It saves three allocations in decoding and answering, adds one, and took 4 MB off each broker in that run.

*Quiet*, the fleet at 60,000/s for a minute, with 1 and the changes to Fetch and the archive: **95, 95 and 91 µs against 104, 111 and 97.** The p50 was 17.7, 25.7 and 23.2 against 22.3, 20.0 and 26.0, so the waits did not change.
That is three turns against `b40d1411`, and the new build also had the traffic reports of `531dfed8`. Both builds were sorting on a saturated device, and ISRs shrank in most runs of each.

A thread's count of decoded bytes was reset only once it had reached its limit. So every 4 MiB, the rest of a round's requests went to the decoding pool, and on busy machines waited a millisecond for a core. The count now begins anew long before. That was not timed.

**Not built.**

- *Connections as plain state, without tasks.* It could save at most the 5 µs that are left in connections and the runtime. Logins, TLS, quotas, large frames and admission all wait, so each would need a second form.
- *The same shortcut with TLS or quotas.* The cipher's state and the quota's meter belong to the task. Those connections get only the cheaper read.
- *A cache of topic names.* A name's allocation is 0.3 µs, and shared names would move a reference count between threads.

## Fetch

librdkafka has no fetch sessions, and lists all its partitions in each request. Each built a session, hashed every name, examined every partition twice, and closed the session again.
The connection now keeps that session (`c969b8e4`). A partition is looked for behind the one before it, since the list only rotates. One that is at its high watermark is answered without an examination, until its log or any metadata changes.
Every Fetch now finds and authorizes a topic once for a run of its partitions, and builds its rows in one pass.

| fleet at 10,000/s, its group and three `kcat` | all | Fetch's own code | copies | reference counts | disks' threads |
|---|---|---|---|---|---|
| before | 92.9 | 7.8 | 5.2 | 3.2 | 9.3 |
| after | 82.3 | 4.1 | 2.4 | 2.0 | 10.9 |

The simulator's readers, which have sessions, went from 24.7 allocations to 19.2.

We thought of leaving idle partitions out of the answer. But sarama calls that an incomplete response, and by our reading librdkafka would not report the end of a partition again after a seek. Neither was tried.

**A wrong guess:** that ten groups were far from their target. With sessions they took 80 µs before this change, where one group took 68 to 78. It is readers without sessions that cost 20 each.

## A new producer

Each page of a partition's archive was bisected for each new producer. Bloom filters of 16 bits for each hash now rule the pages out, and a page is searched from where the hash is to be expected (`93e57813`).
A loop over the two searches, with pages of 8,192 and scattered ids:

| producers before it | 0.26 million | 1.05 | 2.36 | 12.6 |
|---|---|---|---|---|
| before, µs | 1.3 | 9.1 | 58 | 695 |
| after, µs | 0.02 | 0.03 | 0.2 | 0.8 |
| building the filters at a start, ms | 1 | 6 | 19 | 104 |

That still grows, by one filter for each million. An archived producer takes six bytes in place of four, within the same budget.
One filter for all would have to be rebuilt as it grows, and could not be freed in parts. The greatest archived id would rule out new ones at no cost, but with logins the ids are hashes.

The table of live producers now keeps each hash in its link, so a chain is walked without reading its entries (`83a7bea9`). On the depot at 15,000/s, Produce and producer state took 4.8 against 6.6, while the disks' threads took 11.2 against 12.5.

## Large batches and history

Nothing was changed. Cached reads took 0.50 s/GB here, of which sending was 0.28, `pread` 0.11 and the checksum 0.02. Cold ones took 1.12, with 0.35 in `fadvise`, which allocates the page cache a page at a time.
A small C program read 512 MiB in pieces of 4 MiB, passed over them as a checksum would, and sent them on loopback. Three turns:

| | s/GB | MB/s |
|---|---|---|
| cached: `pread`, pass, `send`, as Hawser does | 0.35, 0.30, 0.30 | 1,350 to 1,580 |
| cached: `pread` into 128 KiB, pass, `sendfile` | 0.26, 0.28, 0.32 | 1,340 to 1,590 |
| cached: `mmap`, pass, `sendfile` | 0.29, 0.30, 0.34 | 1,350 to 1,510 |
| cached: `sendfile` with no check, as Kafka does | 0.19, 0.27, 0.28 | 1,460 to 2,100 |
| cold: `WILLNEED`, `pread`, pass, `send`, as Hawser does | 0.88, 0.80, 0.80 | 750 to 810 |
| cold: the kernel's own read-ahead, here of 8 MiB | 0.59, 0.52, 0.51 | 1,000 to 1,130 |
| cold: direct | 0.39, 0.36, 0.38 | 720 to 760 |
| cold: `sendfile` with no check | 0.17, 0.21, 0.21 | 340 to 1,840 |

- **A checked `sendfile` gains about a tenth at most, and breaks the check.** It sends whatever the page holds when the client reads it. By then the page may have been dropped and read again, or its journal file reused.
- **Direct reads would halve the cost of cold ones.** But groups that replay together would each read the device, which is the scarcer thing on a cloud volume.
- **Leaving contiguous runs to the kernel's read-ahead** would save a third. It was not tried with the usual read-ahead of 128 KiB, where it may cost bandwidth. It is the next thing to try, in `storage/walk/in_journal.rs`.

No checked variant reaches an unchecked `sendfile`, so Kafka's cost is out of reach while every byte is verified.

## The profile-guided build

`cargo xtask package` trains on four variants of the tidewater load, which no row of the scorecard has: small batches, readers without sessions, TLS, and large batches. It took 15 minutes on the busy machine.
The fleet then ran on it and on a release build, in turns. The machine's load was near 100, so only a ratio within each profile means anything:

| samples in user space for each in the kernel | turn 1 | 2 | 3 |
|---|---|---|---|
| release | 1.53, overloaded | 1.45, overloaded | 1.62, overloaded |
| profile-guided | 1.26, overloaded | 1.28 | 1.27 |

That is a sixth of user space, or about a tenth of all. **It may be too high:** the release build was incremental, with 32 codegen units, and was linked dynamically. No quiet run was made, and none of code that the loads never run.

- A node exits without its exit handlers, so the counters lie in a mapped file. Profiles of values are written only at exit, and made every file unreadable, so they are off. Indirect calls are therefore not promoted.
- With thin LTO, the guided build crashed LLVM 22.1.2 while it emitted code. It has no LTO.

## Huge pages

They stay off. With `MIMALLOC_ALLOW_THP=1`, one pair at 15,000/s took 77.7 µs against 77.5, and 20 MB more: what user space saved went to faults, in a run in which the heap still grew. Earlier and longer runs [gained 7%](network-threads.md#what-we-left).
The allocator fixes the choice before `main`, when the broker's size is not known yet.

## What stands in the way

Of 61 µs in the last profile, the kernel had 24. Its sends were 9.4, which on loopback includes the receiver's side, and its receives 2.2. The clients' side had about 11 in user space, in no function over 0.7.
The prototype's 3 µs has no protocol, rights, usage or producer state. Taking all 11 away would not give half of the total.
