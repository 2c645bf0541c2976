# How copies are laid out on a disk

Date: 2027-01-04. Status: superseded by [log-structured.md](log-structured.md). First written with the code of commit 87ab3d2.
Measured with the programs in `prototypes/layouts` of commit 6e8e971. The exact options were not recorded.

**Decision.** One journal for each disk, plus segments for each copy that are written lazily. A
single shared log is better at appends, by 2 to 12 times. We give that up for history reads, moves
and retention: on capped disks it took 25 to 40 times as long to move a copy.

## The problem

A disk holds 35 to 100 copies with very uneven traffic, and no append is acknowledged until it is
synced. The same disk must replay a copy's history, give a copy away and expire topics that keep
their data for different times.

## What was tried

The prototypes are in commit `6e8e971`, under `prototypes/layouts`. They do real I/O, but have no
checksums or recovery, and one thread appends.

- **Journal.** A pre-written 32 MiB ring, one write and one sync a round. Whenever half of it has
  filled, another thread writes each copy's share to that copy's file and syncs it.
- **Shared log.** Everything written once. It was given its best case: recycled files, and an index
  in memory that costs nothing.
- **Own files.** A file for each copy; each round syncs those that changed, eight at a time.

Each ran once on each of nine separate VMs with ext4: three with an uncapped disk (*fast*), three
capped at 3,000 operations and 125 MiB a second (*cloud*), three at 300 and 100 MiB (*slow*). The
tables give the worst of each three. Traffic is Zipf 0.8. The caps are token buckets, not seeks, so
a short burst passes at full speed. The VMs' hosts may have cached what we took for cold reads on
the fast disk.

### Appends: fast / cloud / slow

| 35 copies | journal | shared log | own files |
|---|---|---|---|
| p99 at 2,500 × 1 KiB a second, ms | 0.55 / 41 / 94 | 0.51 / 37 / 94 | 1.3 / 82 / 1,088 |
| most 1 KiB appends, MB/s | 197 / 66 / 23 | 1,523 / 134 / 98 | 158 / 20 / 2.0 |
| most 512 KiB appends, MB/s | 670 / 65 / 41 | 1,595 / 131 / 107 | 628 / 132 / 41 |

| 100 copies | journal | shared log | own files |
|---|---|---|---|
| p99 at 2,500 × 1 KiB a second, ms | 0.52 / 61 / 95 | 0.50 / 37 / 94 | 1.4 / 197 / 3,237 |
| most 1 KiB appends, MB/s | 253 / 64 / 8.5 | 1,575 / 134 / 95 | 89 / 7.0 / 0.7 |
| most 512 KiB appends, MB/s | 611 / 65 / 32 | 2,121 / 131 / 105 | 901 / 131 / 34 |

### History: 256 MiB over 35 copies, out of the page cache

Own files hold history just as the journal's segments do.

| | segments, ms | MB read | shared log, ms | MB read |
|---|---|---|---|---|
| read the busiest copy | 14 / 327 / 449 | 46 | 153 / 2,070 / 2,586 | 266 |
| read the quietest | 2 / 2 / 2 (a burst) | 2.7 | 149 / 1,347 / 1,731 | 182 |
| read a middling copy, to move it | 3 / 83 / 62 | 8 | 100 / 2,106 / 2,557 | 252 |
| free the space of four copies in five | 59 / 46 / 505 | 0 | 105 / 2,300 / 2,931 | all; 39 rewritten |

A shared log must in effect be read from end to end to get at one copy, so moving one copy costs
what the whole disk holds. With 100 copies the middling copy's 2.4 MB took 170 MB of reads. If it
does not rewrite, it holds seven times the live data after that expiry, and a copy that has moved
away frees nothing. Sorting it in the background would mend all this, but that is the journal again.

### Two variations on the journal, 35 copies

| | direct | buffered | direct, large appends skip it |
|---|---|---|---|
| p99, ms | 0.55 / 41 / 94 | 0.54 / 41 / 97 | |
| most 1 KiB appends, MB/s | 197 / 66 / 23 | 204 / 66 / 24 | |
| most 512 KiB appends, MB/s | 670 / 65 / 41 | 548 / 65 / 48 | 694 / 128 / 50 |

Direct I/O makes no difference that we could see, given a pre-written file and whole blocks. Letting
large appends go straight to their segment doubles their rate where bandwidth is the limit.

## What we had guessed wrong

We expected the journal to cost a factor of two, for writing twice. That holds only where bandwidth
is the limit. On the slow disk it cost 4 times with 35 copies and 11 times with 100: each checkpoint
syncs every copy's file, and this prototype took one every 16 MiB. So checkpoints must be rare, with
megabytes for each copy that changed, and should sync one file a copy. The gap on the fast disk was
not profiled; the prototype's unpooled buffers are the suspect.

One warning remains. The slow disk takes 2.5 MB/s with room to spare, but a disk like it with many
more copies, or much more traffic, would be better served by a shared log.
