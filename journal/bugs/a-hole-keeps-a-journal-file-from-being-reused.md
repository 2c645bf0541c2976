# One hole kept a journal file from being reused

Status: fixed, other

It lost nothing. On a cloud volume at 170,000 events a second and a retention of 45 s, a block trace showed 540 MB being discarded every 6 to 8 s, while the journal went on into new extents.
A commit into a new file takes [over twice the operations](../one-device.md#cloud-volumes).

**Cause.** Holes erase a few batches from each calm generation: a group's offsets once they are sorted, and whatever has expired. A file that has lost even one block was then removed when it was freed (`with_holes` in `storage/maintenance/checkpointer.rs`).
With files of 8 MiB at an eighth of that rate, one disk punched 63 holes in a minute, removed 19 freed files and reused 12. At the fleet's 11 MB/s for a disk, no generation was calm within 95 s, and none got a hole. Under a long retention nearly every file has one.

    hawser-bench speed fleet --brokers 3 --disks 1 --set storage.journal_file_bytes=8MiB --systems hawser --rate 11000 --seconds 62 --retention 40

**Fix.** A freed file is kept as a spare unless its holes are over an eighth of it, and they are allocated again before it is used. What that gains on a volume was not timed.

**Test.** `a_file_in_which_a_few_batches_have_been_erased_is_reused` in `storage/tests/disk/reuse.rs`.
