# Batches stayed missing although their sector could be read again

Status: fixed, lost data

Fixed. Lost data, if no other replica had them. Found by a reviewer of the fix for [unreadable sectors](unreadable-sector-failed-its-disk.md), which caused it.

**How it showed.** A sector returned `EIO` three times in a row while the device read other files, and later it worked again. Its batches had become a gap by then, and the last replica never served them again.
A segment that was unreadable as a whole had its file removed.

**Cause.** An unreadable sector is passed on as zeros, so nothing above the file system can tell it from corruption. A gap was never read again.

**Fix.** From feature level 3 on, the catalog remembers where a gap's batches lay, and keeps that file until the gap is filled or deleted. The disk tries them again after `storage.scrub_pause`, and then ever more
rarely, down to once an hour. What it can read is stored anew, like a backfilled chunk. A place is dropped when the replica purges, or its clean mark moves and has reached the place, since its keys may be stale by then.

At first it remembered [only 100 places](only-some-bad-sectors-are-tried-again.md) for each replica. Nor did it find batches that a journal file's index does not list, as when that index was [rebuilt while the sector was bad](rebuilt-index-forgets-a-bad-sector.md).

**Cost.** A field in the checkpoint at level 3. A gap that nobody can repair keeps one segment file or journal file, even on a full disk, until retention or an operator removes it.

**Tests.** `a_sector_that_can_be_read_again_costs_nothing` was an expected failure, and now also covers the journal and a whole segment. `batches_that_were_to_be_forgotten_are_not_read_again`.

**Review.** Found two faults in the fix, and mended both. A pass of compaction that had copied a batch before its sector failed could be recorded just ahead of the batch that was read again. Superseded records then came back in a
log that counted as clean, and would have outlived their tombstones. Reading a batch again now ends its replica's pass. And a replica that had once discarded stale records ignored, until its restart, whatever was read again at those offsets.
`a_sector_that_works_again_never_brings_back_what_compaction_dropped_meanwhile` and `a_range_that_is_read_again_counts_unless_it_may_be_what_the_disk_was_told_to_forget` were seen to fail.
Races with new marks, a trim, a deletion and a write-off were only read.
