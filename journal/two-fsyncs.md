# A group commit keeps two fsyncs, on blocks that exist

2027-01-08. Current, but zeros ahead are now [for smaller writes only](one-clock.md#where-the-bytes-went). It builds on [recovery-table.md](recovery-table.md).

## The problem

The roofline of a durable write is one write and one flush. Reserving a file's space does not get near it: the first fsync of each reserved block also commits the file system's own journal.
A lone writer never met a reused file in its first minute, and an idle disk never does.

## One fsync

It must leave two things true: a plain power cut heals unaided, and damage on every holder reuses no offset. Both rest on telling a torn last write from an acknowledged one that was damaged.
These were reasoned about, and none was built.

| Option | Why not |
|---|---|
| The outline far off in the journal file, under the same fsync | A power cut may keep the outline and tear the batch, which is just how damage looks. On every holder at once that is a skip, and a skip leaves transactions to an operator |
| Each fsync carries the outline of the group commit before | Half the flushes, but a write waits for two group commits. At the same rate of operations it is acknowledged no sooner |
| Write a keyed pattern into every sector ahead. A sector that still has it proves a tear, and the outline may lag | This does meet both conditions. But every byte is written twice. And damage to the last group commit before a power cut would put the whole disk in doubt, where today it costs one batch |
| Overlap one group commit's outline with the next one's data | Both end marks are then being replaced at once, so a power cut can pass for a damaged end |

The third is the one to take if that loss is ever accepted. A small program that makes the same system calls for 16 KiB shows what it would gain, on ext4 without a journal, on a busy 32-core machine:

| | CPU, µs | p50, µs |
|---|---|---|
| **two fsyncs** | 221, 174, 209 | 453, 376, 438 |
| the same with `RWF_DSYNC` | 215, 181, 213 | 440, 379, 440 |
| the outline direct | 206, 167, 197 | 426, 369, 425 |
| both direct | 188, 152, 181 | 412, 351, 406 |
| one fsync | 106, 89, 107 | 218, 189, 219 |

Direct writes of small batches would leave the sorter and lagging readers to the device, for a tenth.

## Zeros ahead

A group commit of at most 32 KiB that comes to the end of what its file has ever held adds 256 KiB of zeros to its write, and so does its outline. A volume of 3,000 operations and 125 MiB a second prices an
operation at 43 kB, so the zeros never cost more than they save. A disk that is short of bandwidth has larger group commits, and writes none.

One disk took 2,000 writes of 1 kB, one at a time, with the pacer off. The counts are a loop device's, for each write, and its write requests include those that only flush.

| | ext4: write requests, flushes, KiB | XFS | p50 on the shared device, µs |
|---|---|---|---|
| before | 5.1, 3.1, 25 | 5.1, 3.1, 14 | 615, 687, 751 |
| three `statx` for five | 5.1, 3.1, 25 | 5.1, 3.1, 13 | 527, 7,962, 636 |
| and zeros ahead | 4.1, 2.0, 17 | 4.0, 2.0, 17 | 450, 477, 493 |

The run of 7,962 µs lost its cores to other work.
