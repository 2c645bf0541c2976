# A large checkpoint writes only what has changed

2027-01-10. Current. It removes the last cost in [sorting-on-demand.md](sorting-on-demand.md#what-grows).

## The problem

A disk of 16 TB and 4,000 replicas that has never deleted anything has 524,000 segments. Its checkpoint has 72 MB, twice for each eight journal files, which is 28% of its writes.
Under the lock that group commits need, each checkpoint also copied every segment, each survey went through them twice, each sealing once, and each tick summed their sizes.

## Options

| option | why not |
|---|---|
| Join old generations as the journal grows | A segment spans at most 4,096 files, so that disk would still have 58 generations of its 131 |
| A base and a file of changes, with each log tracking the offsets that are unchanged | Recovery, repair and the scrub get a second kind of file, and one change that is not tracked loses a segment |
| Cut the encoded bytes by their content, and store the new pieces | Each replica's 18 kB change in three places: its offsets, its last extent and its last segment |
| **Lay it out so that what is unchanged stays in place, and write the blocks that differ** | chosen |

The two files, their checksum, the order of the writes and the repair are as before. Nothing tracks changes: each block is compared with what the file shows, so damage that can be seen is mended too.
The page cache can hide damage, so a 64th is written regardless, and everything the first time after a start.

Chunks began on blocks at first. A test of small files then had a checkpoint of 1.2 MB for 250 kB at an eighth of the history, and sparse chunks would do that on real disks. They are now packed, with 1,280 bytes of room at most.

For the lock, the maps of segments and files are shared and copied on write, so a copy of the catalog takes time for each replica and none for each segment. A replica that is written while a job has the copy pays for its own maps.
A persistent map from a library would avoid even that, but slow the filing of each batch. Each log keeps its size. A catalog of under 1,280 items is still surveyed in place, which is about as quick as the copy, and so is a full disk's.

## What it gains

Made-up catalogs (`storage/checkpoint/chunks/tests.rs`) in which every replica's last segment has grown. The times are of one run on a busy machine, lightly optimised.

| replicas; segments | MB written to each copy: before, now | ms under the lock for a copy: of the segments before, of all now | ms to encode: before, now |
|---|---|---|---|
| 400; 36,000 | 4.2, **0.17** | 16, **0.2** | 40, 31 |
| 4,000; 524,000 | 61, **1.5** | 230, **2.0** | 550, 490 |

Half of the 1.5 MB is the 64th. That is 0.6% of such a disk's writes. No disk with real terabytes was run.

## What is left

Each checkpoint still encodes and compares the whole catalog, on the maintenance thread. A topic with `retention.bytes` has its segments summed at each tick, under the lock.
