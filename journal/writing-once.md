# Large appends skip the journal

Date: 2027-01-04. Status: superseded by [log-structured.md](log-structured.md). First written with the code of commit 983d6ca.
The command lines behind its figures were not recorded.

**Decision.** A copy whose appends are usually 128 KiB or more writes them once, straight to its segment, through the
page cache. That doubles or triples the firehose where the disk is the limit. Reusing segment files was built too, gained
too little, and was taken out.

## The problem

Writing everything twice halves a device. On a quiet 32-core machine the firehose load ran at 229 and 287 MB/s while the
device took up to 3.6 GB/s, and in-sync sets shrank. Kafka, which syncs nothing, ran at 852 MB/s.

## How it works

The segment is written and synced, and then the round holds only the batches' headers and places. A batch still counts
as history only once it is committed, and a segment that may hold truncated batches is simply not continued. A copy
changes its way slowly, since each change begins a segment.

## Measured

Firehose for 16 s with 3 s of retention. Each of six VMs ran a whole cluster of six disks on its one device, each way
once, always in the order of these rows. The caps are six times a cloud disk's and six times a slow disk's. The cells
give MB/s on the two VMs of each kind, then the cluster's cores.

| | uncapped | 750 MiB/s, 18,000 operations | 600 MiB/s, 1,800 operations |
|---|---|---|---|
| once, buffered, files reused | 322, 802; 4.3, 4.8 | 249, 248; 2.0, 2.0 | 169, 165; 1.5, 1.9 |
| once, direct, files reused | 357, 856; 1.5, 2.6 | 243, 256; 0.9, 0.9 | 159, 161; 0.4, 0.5 |
| **once, buffered** | 462, 756; 4.7, 4.2 | 257, 256; 1.8, 1.9 | 152, 144; 1.0, 1.5 |
| twice | 278, 414; 4.1, 4.2 | 83, 82; 0.7, 0.7 | 71, 75; 0.4, 0.6 |

Written once, three copies take all of the 750 MiB/s. Every run that wrote twice also had needless elections. The
uncapped devices were erratic: one fell from over 1,200 to under 600 MB/s in mid-run. On the quiet machine, in runs of 6 s,
writing once gave 348 and 447 MB/s buffered, and 408 and 417 direct: about 800 for the first seconds, and then a similar
fall. So Kafka's figure was not reached there.

**Direct I/O** is no faster, and takes about half the CPU. But in the one run where consumers fell behind, they read
529 MB/s from the device. It is left as a setting, `storage.skip_page_cache`, and off.

## What we guessed wrong

The fall came about when retention began, and these file systems discard blocks as they are freed. So we blamed the
discards, and made new segments take over expired files (the commit "Write new segments over the files of expired ones").
That did stop the discards, but not the fall; and without it a device discarded 4.5 GB/s while writing as fast as before.
The cause turned out to be [the device's two speeds](deferring.md#the-device-has-two-speeds).

Reuse gained 11 to 15% where operations were scarce, and nothing elsewhere. On the fleet load, in four pairs of runs,
p99 with and without it was 67 and 77, 41 and 27, 122 and 92, and 81 and 80 ms. It also held room: both runs with it on
the faster uncapped VM, which had 24 GB free, met storage errors.

## Not tried

Other thresholds; direct I/O for the lazy segment writes; other rates of write-back. For small appends, see
[deferring.md](deferring.md).
