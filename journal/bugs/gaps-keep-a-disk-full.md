# Deleting a topic does not free a full disk on which thousands of gaps are found

Status: fixed, other

Fixed, for thousands of gaps and for one in each of the oldest journal files. A stop, which loses nothing (P35). The first case was found by a reviewer of [another fix](only-some-bad-sectors-are-tried-again.md), by reading, and the second by the test for the first.

**How it shows.** A full disk finds corrupt batches in its journal. Another replica, with a quarter of the data, is deleted, and the disk stays full. In the tests it takes 8,000 gaps, or one in each of the 16 oldest journal files.
A full disk takes no backfill but for compaction's sake, so the gaps are not repaired either.

**Cause.** Freeing a journal file takes space first, which the [emergency file](emergency-file-runs-out.md) holds, and gaps use that up in two ways.
Each adds about 125 bytes to both copies of the checkpoint, for its extent, its header and its place. And a file with a gap is kept, so that its sector can be [tried again](readable-again-sector-stays-a-gap.md).
Sorting goes oldest first, and so copies such files without freeing any. The emergency file is twice the size of a journal file, so by default the first case takes about half a million gaps, but the second may take only three.

**Fix.** A file that is kept only for its corrupt batches gets holes around them, and the [reserve](../space-grants.md) grows with the gaps.
Gaps that are found after the disk has filled can still outgrow it. So while a checkpoint does not fit, deleted batches are punched out of the journal, which needs neither space nor a checkpoint.
A hole frees only whole blocks, which is [a stated limit](../../docs/runbooks/disk.md#a-disk-is-full).

**Tests.** `so_it_does_if_they_have_thousands` and `so_it_does_if_its_oldest_journal_files_have_a_gap_each` failed before.
`the_holes_that_make_room_for_their_checkpoint_cost_no_other_batch_whenever_the_power_fails`.
