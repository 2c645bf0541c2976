# A strained disk writes once, and sorts later

Date: 2027-01-04. Status: superseded by [log-structured.md](log-structured.md). First written with the code of commit 4871c14.
The command lines behind its figures were not recorded.

**Decision.** When a disk is busy and its rounds slow down, batches stay in the journal and segments get pointers
(the store that did so has [since been replaced](log-structured.md)). Under a heavy fleet load the device then writes 3.2 times what is acknowledged,
instead of 7 times. The price is slower cold history for as long as it is unsorted, and a good deal of code.

## The problem

The fleet met its limits at 149,000 events a second for 8 s, and fell apart at 120,000 over five minutes, with most
cores idle. We had blamed discards, then timeouts, and wrote "cause unknown". This time we took Hawser away, and asked
the device with a throwaway C program: 24 threads that write and sync as journals do, with other work beside them.

Quiet 32-core VMs, one virtual device. 1,000 MB/s arrives. Six runs of 6 to 9 s each, taken in turn on one VM:

| the journals write to | beside them | p50, ms | p99, ms |
|---|---|---|---|
| **recycled files** | **nothing** | **1 to 2** | **2.5 to 4.5** |
| recycled files | the same again, into 2,400 buffered segments (our design then) | 7 to 37 | 27 to 119 |
| recycled files | the same again, direct, scattered over recycled slabs | 4 to 122 | 21 to 262 |
| recycled files | the same again, direct, into large new files | 93 to 291 | 262 to over 2,000 |
| new files, removed when old | nothing | 3 to 31 | 154 to 300 |

No way of writing the second copy was much better than ours. The device carries about 2 GB/s in all, and what helps
is not to write it. The last row's tail is probably 24 large discards at once, so files are worth recycling.

## The device has two speeds

With the first version built, 260,000 a second still fell apart after 20 s, on two VMs. The device was then taking
450 MB/s, with a flush every 12 ms, although the firehose got 2.2 GB/s from it a minute later. We suspected our small
syncs and discards, but adding 1,300 of them a second to a plain writer, on a busy machine, cost it nothing. Then we let the plain writer
run for longer, over more of the disk:

| it cycles through | offered | what it got |
|---|---|---|
| 6 GB | 900 MB/s for 40 s | all |
| 14 GB | 900 MB/s for 45 s | all, but 300 to 500 MB/s for 7 s |
| 26 GB | 900 MB/s for 50 s | all, but 300 to 500 MB/s for 18 s, and to the end |
| 20 to 30 GB, four runs | all it could take | about 2 GB/s for 3 to 13 s, then **a flat 450 to 500 MB/s** for up to 29 s |

New blocks or old made no difference. A write cache of some gigabytes in front of something slower would behave so;
we cannot see the host. So this device's *lasting* speed is about 450 MB/s, unless the same few gigabytes are
overwritten. That is 135,000 events a second written once on three copies, and 65,000 written twice. It explains the old
puzzle, and it is why the figures (`docs/performance.md` as of commit d5e044f) were given for two retentions.

## The options

| | verdict |
|---|---|
| Always write twice | Still there: `storage.defer_bytes = 0`, and what any calm disk does |
| A shared log for good | [Built earlier](storage-layout.md). Moving one copy took 25 to 40 times as long |
| Leave it in the journal only if retention is short | Not built. It would flatter a benchmark and help nobody who keeps a week |
| Always point first, and always sort | Not built. One path instead of two, but every small or slow disk would pay |
| **Point only under strain, within bounds** | Built |

Pointers live in ordinary segment frames, so indexes, retention, damage, repair and compaction did not change. An
index in memory would have grown with the log.

This is put-off work, and we say so: data that outlives the burst is written twice after all. With long retention a
disk can defer 32 GiB, which is 15 minutes of the fleet at 260,000 a second, and then the rate falls to what writing
twice allows. Only data that expires first is a lasting gain.

## Buffered against direct, while deferring

One run each, on one VM. Firehose, 15 s:

| | MB/s acknowledged | cores |
|---|---|---|
| **deferring, buffered** | 702 | 4.3 |
| deferring, direct | 622 | 2.9 |
| not deferring: [large appends go to their segments](writing-once.md) | 551 | 3.7 |

The device's own drift is as large as these gaps. Buffered stays the default because a reader that falls behind must
find the recent journal in the page cache: from the device it would need one read for each batch. On the fleet at
60,000 a second that costs about 0.8 of a core. `storage.skip_page_cache` chooses direct.

## What else the same trace showed

- **Checkpoints wrote the firehose again.** They carried every uncommitted batch, twice: 740 MB/s beside 840 MB/s of
  journal. A deferring disk now keeps the files that hold them instead.
- **A checkpoint synced its 100 segments one after another**, at 30 ms each on the slow device, while the journal
  filled. They are now synced sixteen at once.
- **Overload turned the bypass on**, since appends grow when rounds are late, and its syncs made rounds later still.
  A deferring disk does not use it.

## What the checks found in it

| found by | fault |
|---|---|
| storage's model test | A full disk removed journal files before the segments that pointed into them. After a crash, recovery believed those |
| simulator | After a failed sync the page cache showed a round that the device lacked. Recovery now writes such a round again |
| simulator | Ripeness went by the records' time, so a wrong clock put off sorting for good, and rot was never found |
| torture | The scrub passed over what was deferred, however long that lasted |
| torture | On disks that take 100 ms an operation, one read over pointers took so long that the disk counted as hung, and its repair hung the next |
