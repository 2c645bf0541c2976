# A full disk does not compact a segment whose live records exceed its free space

Open. A stop. What [compacting a full disk](full-disk-never-compacts.md) has left. Found by its fixer, by reading.

**How it shows.** In a test, half of every segment is replaced, and the other half is more than the disk has free. The disk stays full. With the default settings a full disk can usually spare about 64 MiB, and a segment holds up to 1 GiB.
Other segments are compacted meanwhile, and what they free counts. But until one pass has been complete, none reaches beyond that pass's goal or its `storage.compaction_keys` keys.
Nor is anything compacted after a gap that the disk has no space to fill, or once all free space is taken and the journal's reservation is nearly used up. Nothing is lost, and freeing one segment's worth of space in any other way ends it.

**Cause.** A segment's file is freed only once all its live records have been copied.

**Fix.** None yet, and none has been tried. The file would have to shrink as its records are copied, which needs holes in files, or a new kind of journal entry that shortens a segment.

**Tests.** `compaction_frees_a_full_disk_although_no_segments_live_records_fit` is expected to fail.

**Review.** This entry had named two more cases as if they were rare, and had blamed another program for one. On real processes they took no fault and no other program, and were the usual end if writes went on.
Each became a bug of its own, and is fixed: [records after a gap](full-follower-compacts-nothing-after-its-gap.md), and [a disk without a free byte](disk-without-a-free-byte-is-not-compacted.md).
