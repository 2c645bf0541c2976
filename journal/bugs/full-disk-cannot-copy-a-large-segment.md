# A full disk does not compact a segment whose live records exceed its free space

Status: fixed, other

Fixed. A stop. What [compacting a full disk](full-disk-never-compacts.md) has left. Found by its fixer, by reading.

**How it shows.** In a test, half of every segment is replaced, and the other half is more than the disk has free. The disk stays full. With the default settings a full disk can usually spare about 64 MiB, and a segment holds up to 1 GiB.
Other segments are compacted meanwhile, and what they free counts. But until one pass has been complete, none reaches beyond that pass's goal or its `storage.compaction_keys` keys.
Nor is anything compacted after a gap that the disk has no space to fill, or once all free space is taken and the journal's reservation is nearly used up. Nothing is lost, and freeing one segment's worth of space in any other way ends it.

**Cause.** A segment's file is freed only once all its live records have been copied.

**Fix.** The [reserve](../space-grants.md) holds the largest segment of a compacted topic, and new ones have at most 128 MiB.

**Tests.** `compaction_frees_a_full_disk_although_no_segments_live_records_fit`.
