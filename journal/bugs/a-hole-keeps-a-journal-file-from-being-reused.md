# One hole keeps a journal file from being reused

Status: open

It loses nothing. On a cloud volume at 170,000 events a second and a retention of 45 s, a block trace showed 540 MB being discarded every 6 to 8 s, while the journal went on into new extents.
A commit into a new file takes [over twice the operations](../one-device.md#cloud-volumes).

**Cause.** Holes erase a few batches from each calm generation: a group's offsets once they are sorted, and whatever has expired. A file that has lost even one block is then removed when it is freed (`with_holes` in `storage/maintenance/checkpointer.rs`).
With files of 8 MiB at an eighth of that rate, one disk punched 63 holes in a minute, removed 19 freed files and reused 12. At the fleet's 11 MB/s for a disk, no generation was calm within 95 s, and none got a hole. Under a long retention nearly every file will have one.

    hawser-bench speed fleet --brokers 3 --disks 1 --set storage.journal_file_bytes=8MiB --systems hawser --rate 11000 --seconds 62 --retention 40

**A cure, untried.** Keep a file as a spare if its holes are under a 64th of it, and have `prepare` in `storage/journal/draft.rs` allocate it after a truncation too.

**Tests.** None.
