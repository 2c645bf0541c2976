# Deleting a topic does not free a full disk that has thousands of gaps, or one in each of its oldest journal files

Open. A stop, which loses nothing. The first case was found by a reviewer of [another fix](only-some-bad-sectors-are-tried-again.md), by reading, and the second by the test for the first.

**How it shows.** A full disk finds corrupt batches in its journal. Another replica, with a quarter of the data, is deleted, and the disk stays full. In the tests it takes 8,000 gaps, or one in each of the 16 oldest journal files.
A full disk takes no backfill but for compaction's sake, so the gaps are not repaired either.

**Cause.** Freeing a journal file takes space first, which the [emergency file](emergency-file-runs-out.md) holds, and gaps use that up in two ways.
Each adds about 125 bytes to both copies of the checkpoint, for its extent, its header and its place. And a file with a gap is kept, so that its sector can be [tried again](readable-again-sector-stays-a-gap.md).
Sorting goes oldest first, and so copies such files without freeing any. The emergency file is twice the size of a journal file, so by default the first case takes about half a million gaps, but the second may take only three.

**Fix.** None has been built. Forgetting the places would free the disk, but would give up batches that may have no other copy. A larger emergency file cannot be made on a disk that is full already.
What is left to try is to sort past a kept file without copying it, or to give back all of that file but the gap's own blocks.

**Tests.** `so_it_does_if_they_have_thousands` and `so_it_does_if_its_oldest_journal_files_have_a_gap_each` are expected to fail. `a_delete_frees_a_full_disk_although_its_later_journal_files_have_gaps` passes.
