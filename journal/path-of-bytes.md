# The path of bytes: what a group commit, a read and a checkpoint cost

2027-01-08. Current. **The main job's targets and those for small reads are still missed.** *Quiet* runs had a 32-core VM to themselves and lasted 4 or 5 s.
The others had five cores of an overloaded one. Variants took turns, and waits are in ms.

## The main job

    hawser-bench speed fleet --systems hawser --rate 60000 --retention 86400 --warm-up 3 --seconds 5

The journals' threads take 2.3 to 2.9 cores. In a profile, fsyncs are half of that, the write a tenth, and our own code about a quarter, nearly all of it cache misses after a wake-up.
Being switched back in is 28% by itself. The VM's ext4 has no journal, so an fsync also writes the inode whenever its time has changed. A group commit is then up to six
requests in a row, to a device with one queue that 24 disks share. It seems saturated at 30,000 to 40,000 requests a second, so **a cheaper commit only made more commits.**

| Quiet, but the host was not: the VM waited 503, 223 and 63 CPU seconds in the turns | p50 | p99 | journals' cores |
|---|---|---|---|
| as it was | 61, 16.4, 18.6 | 186, 41, 35 | 1.1, 2.3, 2.4 |
| no zeros ahead in the journal file | 46, 16.9, 17.3 | 152, 29, 29 | 1.6, 2.2, 2.3 |
| and the outline direct | 34, 18.9, 14.7 | 84, 57, 24 | 1.8, 2.2, 2.6 |
| and both direct | 36, 15.2, 14.5 | 79, 26, 21 | 1.7, 2.4, 2.5 |
| as it was, without the second fsync | 29, 14.7, 12.1 | 58, 27, 26 | 1.4, 2.4, 2.5 |

These were switches that removed a cost, and none was kept. The host grew calmer within a turn, which flatters the later rows.

- **One fsync** gained 2 and 6 ms in the calmer turns, and no CPU. But an acknowledged write then has its only trace in one file, and damage there after a power cut puts the whole disk in doubt. That costs a promise, in [every layout](two-fsyncs.md).
- **Direct writes** leave lagging readers and the sorter to the device. In a small program they saved 12% of a commit's CPU.
- **Zeros ahead** add half to the device's bytes until files are reused, and showed no gain in these runs. They stay for file systems that have a journal.
- **Ending the journal's rest on the broker's write,** and not on a timer, should have saved half a millisecond. With disks in memory the p50 was 11.2, against 11.1 (one quiet pair).

With no device at all, three brokers at 30,000 a second had a p50 of 12.7, 11.1 and 11.5, and their journals took 27 to 39 µs an event. So storage alone reaches neither Kafka's 10.4 nor 26 µs. What is left is [the sleeps](slim-step.md#the-sleeps).

Three small changes were kept: no growing buffers (`16f36641`), indexing in bulk (`d40fe4d6`) and hash maps in the catalog (`86aea854`). They were timed only together, and **their gain is within the noise.**

| quiet | p50 | p99 | cores | the journals' |
|---|---|---|---|---|
| before | 13.9, 13.5, 14.0 | 20, 26, 70 | 7.7, 7.0, 6.8 | 2.88, 2.31, 2.40 |
| after | 13.8, 14.5, 14.5 | 19, 98, 60 | 6.9, 6.9, 6.5 | 2.51, 2.40, 2.31 |

## The firehose

    hawser-bench speed firehose --systems hawser --warm-up 1 --seconds 4 --retention 1
    fio --name=f --numjobs=6 --rw=write --bs=4M --fdatasync=1 --direct=1 --size=1500M --runtime=4

**The device is the limit.** Three replicas share it, so the first row below is 102, 95 and 117% of fio's rate in the same turn. In the earlier series it was 42, 107 and 79%, and fio
took 1,902, 2,382 and 2,026 when it went on overwriting 3 GB through the page cache. Runs this short stay within [the device's faster speed](deferring.md#the-device-has-two-speeds).

| quiet | MB/s | CPU s/GB |
|---|---|---|
| as it was | 619, 524, 467 | 7.6, 5.9, 6.4 |
| followers' large runs direct | 393, 476, 389 | 5.9, 5.0, 5.9 |
| and group commits of up to 16 MiB | 518, 499, 453 | 5.0, 4.8, 5.1 |
| fio | 1,818, 1,651, 1,199 | |
| an earlier series, whose first turn had a busy host: as it was | 174, 549, 382 | 13.8, 6.6, 7.1 |
| **group commits of 16 MiB** | 342, 617, 411 | 10.2, 5.7, 6.6 |
| everything direct, at 4 MiB | 210, 473, 375 | 7.1, 4.7, 5.9 |
| fio, overwriting 3 GB | 1,228, 1,542, 1,449 | |

Larger commits gained in all six pairs. They are taken only if they should last under 64 ms, so a slow disk does not look stalled. Direct writes (`b9e54448`, reverted) trade rate for CPU,
and it is the rate that is behind Kafka's. Neither comes near 2.8 s/GB: at 154 MB/s the brokers' own threads take more than the journals', mostly in the sockets.

## Reads

Cached large runs are no longer prefetched page by page, which was 3.5% of a profile. Nothing helped one-record batches, at eight readers:

| busy machine | CPU s/GB |
|---|---|
| as it was | 1.76, 1.65, 1.82 |
| bodies from 512 B on are sent where they lie | 1.78, 1.82, 1.94 |
| responses of 3 MiB, and of the usual 16 (each a median of three) | 1.84, 1.37, 1.87; 1.73, 1.92, 1.73 |

We had blamed the copy into the response. But its cost is fetching the bytes from another core, which the kernel's copy then pays. The read thread's 0.95 is flat: page faults 20%, the kernel's copy 14%, the CRC about as much, and
decoding and tags. Kafka's 0.6 to 1.0 needs a disk that hands the broker blocks in wire format, so that nothing after the checksum handles single batches. That was not built.

## What grows on a disk that cannot sort

A disk in memory had 400 replicas and small files, sealed as often as on a saturated cloud volume. Shares are of files of 64 MiB, over the stretch before each count. One run each.

| journal files; minutes on such a volume | 89; 1 | 222; 2 | 442; 5 | 880; 9 | 1,754; 18 |
|---|---|---|---|---|---|
| the checkpoint, MB | 0.5 | 1.1 | 1.5 | 2.0 | 2.5 |
| its share of the writes, % | 1.1 | 2.4 | 4.0 | 5.4 | 6.8 |
| the same since `d7c91813` | 1.1 | 1.9 | 2.1 | 1.9 | 1.7 |
| the longest job of maintenance since then, ms | 1 | 4 | 5 | 5 | 9 |
| a restart with hardly any journal to read, ms | 13 | 23 | 31 | 45 | 70 |

Only the catalog grows: by the logarithm of the backlog up to 4,096 files, and then by a segment for each replica and 256 files. Indexes are in files, behind a bounded cache.
But the catalog was written twice for every file, which took ever more of a device that has nothing to spare. Now a checkpoint is put off in proportion to its size.
The price is up to seven more files to replay, which is 4 s on such a volume by arithmetic. Beyond 5 MB the share rises again, at an eighth of the old slope.
Checkpoints of only what changed would cost neither, but could not be pieced together from two damaged copies. The journal still waits while the catalog is surveyed and encoded.

Five minutes at 200,000 a second were not run, since they write 230 GB. Nor was retention on a saturated disk.
