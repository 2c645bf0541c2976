# Large runs are written once

2027-01-08. Current. It refines [log-structured.md](log-structured.md).

## The problem

Sorting took 4.0 of the 10.8 CPU seconds that a GB of large batches cost, and half of the device's bytes. It bought nothing: a run of 256 KiB is read at 70% of the bandwidth even by a device of 300 operations a second.
The roofline for storage is one checksum and one write of each byte on each replica.

## The options

Leaving large runs alone is easy. The trouble is their neighbours: a journal file could be freed only as a whole, and every disk has some small or compacted replica, such as one of `__consumer_offsets`.

| Option | Why not |
|---|---|
| Tolerate waste up to an eighth, and then sort everything | Deleted records would stay on the disk for as long as the large runs beside them. With an eighth of small batches, all is still written twice |
| Sort a file once anything in it is deleted | On a real disk that is every file |
| Write large runs to files of their own | A third fsync, a second write path, and topics with different retention still share files. [It was there once](writing-once.md) |
| **Punch holes around what is needed** | chosen. Files with corrupt batches had that already, so the two became one mechanism |

A file is due for holes when the number of segments that span it has changed, which the checkpoint records. So nothing has to remember what was deleted, and a restart loses no work.
The space that is left is asked of the file system. One that has no holes therefore shows waste, and gets sorted as before.
Rounds are 30 s apart, since segments expire one after another and the file may soon be free as a whole.

## What each change gained

One disk with 24 replicas took 1 GB in batches of 1 MB, four in each group commit, with the pacer off. The machine's 32 cores and its device were shared with heavy loads. Three runs each, in turns.

| | journal, CPU s/GB | sorting, CPU s/GB | MB sorted | MB of the journal cached |
|---|---|---|---|---|
| before, `3b39e540` | 1.99, 1.12, 0.43 | 2.57, 1.67, 1.45 | 954 | 400 |
| one checksum, and no copy | 0.59, 0.46, 0.58 | 1.58, 1.12, 1.37 | 954 | 400 |
| large runs stay | 0.53, 0.46, 0.45 | 0.02 | 0 | 1,044 |
| those of followers are released | 0.52, 0.46, 0.41 | 0.02 | 0 | 382 |

The first two rows also cache their segments. A quieter series gave 0.46, 0.47 and 0.45 before, and 0.46, 0.47 and 0.46 without the copy: **the second checksum and the copy cost too little to measure,** since they ran in the core's cache.
The group commit's checksum is combined from those of its pieces, so the format and the correction of a flipped bit are as they were. Resting on the batch's own CRC-32C would save a tenth of the journal's CPU at most, and lose that correction.

With `hawser-bench speed firehose --device cloud --seconds 7 --warm-up 3 --set storage.sort_delay=1s` on four cores, `3b39e540` took 125, 91 and 104 MB/s at 8.2, 13.1 and 13.1 CPU seconds a GB.
With these changes, and those of the same day to the broker and the pacer, it took 126, 123 and 126 at 4.6, 5.5 and 5.5. The device allows 131.

**The page cache.** A page that the virtual machine has never used costs 3.0 s/GB to write, and one that has just been released 0.45. Writing once would have cached every byte of three replicas, of which consumers read one.
So followers release their large runs after the fsync, and a consumer that lags on a follower reads those from the device. That made the sorter take such files for cold, and read 175 to 190 MB of 970 back. It now looks at a file's two ends.

**Direct writes** of those runs, `2498f2cc`, took 0.49, 0.58, 0.59 and 0.62 s/GB at 334 to 398 MB/s, against 0.54, 0.41, 0.55 and 0.58 at 491 to 740. A small program had promised 0.2 for 0.45.
But a batch must first be copied to aligned memory, and each stretch then waits for the device by itself. A quiet machine may judge otherwise.

## Not built: sorting small batches from their buffers

Sorting a batch of 1 kB takes 4.3 µs, of which the `pread` is about a third. A batch is sorted 10 to 40 s after it was written, so its buffers would take over 100 MB for each disk, in new pages that cost as much as the read.
In a profile of `tidewater-disk` at 15,000 events a second, all of maintenance was 6% of the brokers' CPU, so the gain would be about 2%.

## What it costs

- Each file that stays is in every checkpoint, with about 20 bytes, and each replica has up to 150 segments. By arithmetic, 1.5 TB in 24 replicas adds 2% to the device's bytes, and in 400 replicas 14%.
- Batches of 100 kB, which the firehose makes at 100 MB/s, are still sorted.
