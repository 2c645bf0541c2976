# A disk without a free byte is not compacted if each segment has a live record

Open. A stop of one disk, which loses nothing. What [compacting a full disk](full-disk-never-compacts.md) has left. Found by a tester of that fix, on real processes.

**How it shows.** Disks of 200 to 260 MB, and so with a reserve of 6 to 8 MB, filled with replaced records under load. When one had space again, the broker itself took the last byte. After that it compacted not even a replica without gaps, and a restart did not help.
Of 13 runs, 8 ended in this way or [stuck at a gap](full-follower-compacts-nothing-after-its-gap.md). It has not been seen on a disk of 4 GB or more, which has the whole reserve. Another program can take the last byte of any disk.

**Cause.** A sparing pass leaves a quarter of the reserve to the journal, and never draws on the emergency file. With no more than that free, it frees only segments that have no live record.
What took the last byte was not traced. The tester suspects backfills, which ask only whether the disk is full, and not whether a chunk fits.

**Fix.** None has been tried. Backfills could leave the same margin as a sparing pass. Or a pass could borrow from the emergency file for a copy that frees more than it takes.

**Tests.** `so_it_does_if_it_has_no_free_byte_and_each_segment_has_one_live_record` is expected to fail. It begins with the last byte taken, and passed when tried with half the reserve free.
