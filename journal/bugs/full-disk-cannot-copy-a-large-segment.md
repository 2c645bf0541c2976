# A full disk does not compact a segment whose live records exceed its free space

Open. A stop. What [compacting a full disk](full-disk-never-compacts.md) has left. Found by its fixer, by reading.

**How it shows.** In a test, half of every segment is replaced, and the other half is more than the disk has free. The disk stays full. With the default settings a full disk can usually spare about 64 MiB, and a segment holds up to 1 GiB.
Other segments are compacted meanwhile, and what they free counts. But until one pass has been complete, none reaches beyond that pass's goal or its `storage.compaction_keys` keys.
Nor is what follows a gap compacted, and a full disk fills no gap. Nor is anything, once another program has taken all free space and the journal's reservation is nearly used up. Nothing is lost, and freeing one segment's worth of space in any other way ends it.

**Cause.** A segment's file is freed only once all its live records have been copied.

**Fix.** None yet, and none has been tried. The file would have to shrink as its records are copied, which needs holes in files, or a new kind of journal entry that shortens a segment.

**Tests.** `compaction_frees_a_full_disk_although_no_segments_live_records_fit` is expected to fail.

**Review.** On real processes, two of these cases took no fault and no other program. With default settings and 40 or 60 MB/s over ten keys, a follower on a 1.1 GB disk got a new gap whenever a pass had made room.
In two of two runs it stayed full, with 1 GB behind its first gap and over 60 MB free, while the leader held under 2 MB. On disks of about 200 MB the broker also took the last byte itself, and then compacted not even a replica without gaps. A restart did not help there.
