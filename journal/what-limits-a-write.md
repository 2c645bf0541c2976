# What limits a write, a pass of compaction and a read

2027-01-08. Current. **One change gained, three were reverted, and two ideas lost before they were built.** [The standing](speed-against-the-targets.md) has the figures beside Kafka's.
*Quiet* runs had a 32-core VM to themselves, and *busy* ones four cores of an overloaded one. Variants took turns. Waits are in ms.

## Compaction waited for two ticks

Its rates fell on whole seconds. A disk judged a new policy, and reported a replica's size, only at its next tick. Now it does both at once, for that replica alone.
An early tick would have been less code, but a tick surveys every replica, and a disk may end hundreds of passes in a second. A segment that comes of age still waits for a tick.

    hawser-bench breadth compaction --turns 1 --scale 0.5 --systems hawser --set broker.tail_bytes=16MiB

| busy; each pair by itself | few keys: MB/s | CPU s/GB | many keys: MB/s | CPU s/GB |
|---|---|---|---|---|
| `e9af6e4a` | 201, 103, 205 | 1.4, 1.8, 1.3 | 174, 87, 88 | 7.3, 7.5, 6.4 |
| **no ticks, `df741977`** | 638, 495, 553 | 1.2, 1.4, 1.5 | 210, 186, 184 | 5.0, 6.8, 6.4 |
| that again | 633, 569, 600 | 1.1, 1.3, 1.2 | 211, 195, 185 | 5.9, 6.9, 6.7 |
| a batch that stays whole is not decoded again, `d2b72f31` | 689, 614, 676 | 0.9, 1.2, 1.2 | 202, 177, 149 | 5.4, 6.8, 6.8 |
| that again | 815, 471, 361 | 1.1, 1.8, 1.9 | 193, 180, 169 | 6.6, 7.9, 7.0 |
| the kernel reads the next piece ahead, `a9d670a2` | 537, 526, 593 | 2.5, 3.3, 2.4 | 186, 199, 178 | 8.0, 9.9, 9.8 |

The last two changes were reverted. With disks in memory `d2b72f31` made 959 and 1,011 MB/s, and 344 and 342: **nearly half of a pass is waiting for the device,** which three replicas share.
We guessed that reading ahead would hide that, but filling the page cache took what it saved.

## The firehose has no regression

`5c5b1b09` once made 300 MB/s and later code 186. Both depend on which of [the device's two speeds](deferring.md#the-device-has-two-speeds) a run meets. These are its counters, in one quiet run each:

| | MB/s written, second by second | acknowledged, MB/s |
|---|---|---|
| fio: six writers, 4 MiB and an fsync | 1853, 2719, 3114, 596, 298, 1109, 2242, 2689 | |
| the same, direct | 1354, 1978, 1954, 2119, 1320, 507, 463, 322, 466 | |
| `e9af6e4a`, from its warm-up on | 2390, 2529, 570, 479, 426, 400, 457, 470, 464, 444 | 174 |
| Kafka, with up to 8 GB of dirty pages | 113, 109, 2085, 3309, 2922, 646, 369, 0, 0 | 521 |

In a busy profile the journals' threads and the brokers' took 45% of the CPU each. Of the journals', 36% was clearing pages that the VM had never used. The brokers' largest parts were the sockets' two copies, at 24%.

## The fleet's median

    hawser-bench speed fleet --systems hawser --retention 86400 --rate 60000 --seconds 3 --set process.batching_interval=... --set process.fsync_interval=...

| quiet: between steps; between fsyncs | p50 | p99 | cores |
|---|---|---|---|
| **1; 2** | 14.0, 14.3, 13.6 | 19, 19, 18 | 6.7, 6.4, 6.3 |
| 0.5; 1 | 13.1, 13.4, 11.1 | 20, 51, 43 | 7.8, 7.8, 7.0 |
| 0.25; 2 | 11.8, 11.8, 11.2 | 21, 25, 20 | 9.2, 9.2, 8.8 |
| on another VM, one run each: 0; 2 | 10.9 | 17 | 12.5 |
| 0; 0 | 10.8 | 19 | 12.9 |
| with disks in memory: 1; 2 | 10.6 | 22 | 4.5 |
| 0; 2 | 7.6 | 27 | 11.7 |
| 0; 0 | 6.3 | 32 | 17.3 |

So of 14 ms, about 6 are the linger and the work, 3 the broker's sleep on a write's four hops, and 4.5 the disks. **With no sleep at all, and twice the CPU, the median is still above Kafka's.**
On four-core brokers it is cores that limit the rate, so the defaults stay.

A small program made a journal's system calls for 16 KiB, from 24 threads, each every 2 ms. One quiet run each:

| | commits a second | p50, µs | p99 | the device's requests for each | CPU, µs |
|---|---|---|---|---|---|
| **two fsyncs,** in reused files | 11,108 | 1,171 | 2,289 | 4.6 | 170 |
| the same without pauses | 15,439 | 1,518 | 2,467 | 4.6 | 132 |
| the same from one thread, each 1 ms | 914 | 316 | 537 | 4.7 | 166 |
| the outline by `O_DIRECT` and `RWF_DSYNC` | 11,394 | 1,168 | 2,248 | 5.0 | 163 |
| both files that way | 11,387 | 1,172 | 2,354 | 5.0 | 137 |
| one fsync, which [costs a promise](two-fsyncs.md) | 11,417 | 436 | 1,198 | 2.5 | 96 |
| new files | 9,863 | 2,348 | 3,642 | 6.5 | 193 |
| **new files, with zeros ahead** | 10,935 | 1,145 | 4,225 | 5.0 | 142 |

The fleet takes 72% of the commits that this device can do, which makes each nearly four times as slow. We had hoped that a direct, synchronous write would be one request.
It is not, on a device that must be flushed, so that was not built. Zeros ahead, [which we had doubted](path-of-bytes.md#the-main-job), halve a commit's time in a new file.

## The fleet's tail

Over 24 quiet seconds at 60,000 a second, p50, p99 and cores were 15.2, 26 and 7.8. With sorting put off they were 14.1, 20 and 6.5 (one run each). Only three commits took over 20 ms.
As the load began, about 20 seals of journal files took 20 to 47 ms; later ones took less. In memory a seal takes 40 ms, since allocating a file there clears it, which may be why those rows' p99 is no better.

Writing followers' sorted batches past the page cache (`7b261a16`, reverted) saved nothing: maintenance took 8.5, 7.3 and 8.2 CPU seconds in busy runs, against 6.9, 8.7 and 6.8.
Its profile is flat, and the `pread` of each run is about a quarter.

## Reads

Large batches cost two copies by the kernel and a checksum, and the first copy is 45% of the read thread. Kafka's `sendfile` has none of the three, and verifies nothing.
With one-record batches the read thread has 57% of the CPU and the broker's 43%. The largest item is the copy into the response, at 9%.

Reading the next piece ahead (`a9d670a2`) gave a cold consumer 760, 492 and 447 MB/s, against 758, 545 and 398. A device with more latency may judge otherwise.
