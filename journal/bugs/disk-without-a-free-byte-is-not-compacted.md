# A disk without a free byte was not compacted if each segment had a live record

Status: fixed, other

Fixed, and since then also if [a large write waits for space](waiting-write-keeps-a-compacted-disk-full.md). A stop of one disk, which lost nothing. What [compacting a full disk](full-disk-never-compacts.md) had left. Found by a tester of that fix, on real processes.

**How it showed.** Disks of 200 to 260 MB, and so with a reserve of 6 to 8 MB, filled with replaced records under load. When one had space again, the broker itself took the last byte. After that it compacted not even a replica without gaps, and a restart did not help.
Of 13 runs, 8 ended in this way or [stuck at a gap](full-follower-compacts-nothing-after-its-gap.md). It has not been seen on a disk of 4 GB or more, which has the whole reserve. Another program can take the last byte of any disk.

**Cause.** A sparing pass leaves a quarter of the reserve to the journal, and never drew on the emergency file. With no more than that free, it freed only segments that had no live record.
What took the last byte was not traced. The tester suspected backfills, which asked only whether the disk was full, and not whether a chunk fitted.

**Fix.** A backfill leaves half of the reserve free, whether or not the disk knows that it is full. And a pass may borrow an eighth of the emergency file, for a copy that removes more than it keeps (`storage/src/maintenance/margin.rs`).

**Cost.** Each write of a backfill first asks for the free space. Until the file is whole again, the journal may have two eighths of it to reach a deletion, and not three.
A disk whose journal is small has little to lend, and [a segment whose live records exceed that](full-disk-cannot-copy-a-large-segment.md) is still not compacted. No format changes.

**Tests.** `compaction_frees_a_disk_that_has_no_free_byte_if_each_segment_has_one_live_record` and `a_fill_does_not_take_the_last_of_the_reserve_before_the_disk_knows_that_it_is_full` fail without the fix.

**Review.** A tester repeated the runs on real processes, and the fix was not enough. A follower with 200 to 300 MB still stayed full in 5 of 8 runs, with no other program, until it was restarted. The build from before ended in the same way.
A trace of one showed a write of 8.4 MB at the head of the queue, which is [a bug of its own](waiting-write-keeps-a-compacted-disk-full.md).
No run lost a key or brought back a deleted one, with or without kills. Three disks that filled together freed themselves in two of two runs, and so did two whose last byte another program took.
