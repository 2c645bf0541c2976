# A full disk passed for damaged if its file system copies on write

Status: fixed, wrong answer

Fixed. A wrong answer, but no loss. What was left of [a full disk that passed for damaged](full-disk-passes-for-a-cut-outline.md), and like it a regression from [the fix for a cut outline](cut-outline-hides-a-damaged-end.md). Found by its fixer, by reading.

**How it showed.** A disk was full to the last block. Its journal took a few more group commits in the space that it had reserved, but their outline could not grow, and the file system refused even to write over the file `durable`.
At the next start the disk reported a damaged end, although its journal was whole. An only replica then [skipped offsets](../../docs/runbooks/data-loss.md#skipped-offsets).

**Cause.** `durable_end::raise` passed over a refusal for lack of space. The file stayed whole, with an old position, and so claimed that each later group commit was given a frame. Recovery found fewer frames, and took the outline for a cut one.

**Fix.** A group commit that gets neither a frame nor the note is not reported. It waits like any other that finds no space, so at most one lacks both, which a crash explains.
If a trim, a deletion or a new leader's epoch is in it or behind it, it may draw on the `emergency` file. So may recovery, for its own note.

The disk could have deleted `durable` instead. But damage to its last writes would then pass for a torn write, and an offset could be used again.

**Cost.** On such a file system writes stop at the last free block, and not at the end of the reservation. A disk that is restarted then [stays offline if its `emergency` file is used up too](emergency-file-runs-out.md). No format changes.

**Tests.** The file system in memory can now refuse to write over data. With that, `nor_does_a_full_one_that_cannot_write_over_the_note_of_its_end`, `such_a_disk_reports_no_write_until_it_can_note_its_end` and
`it_draws_on_its_emergency_file_for_a_delete` fail without the fix. `it_passes_for_damaged_at_no_step_of_freeing_its_journal` cuts the power while such a disk is freed. It has not been tried on a real copy-on-write file system.

**Review.** Tried since on btrfs, with a real broker and only replicas. Another program took the last block under load, and the broker was killed, 28 times, 10 of them with a simulated loss of power. The disk always reopened whole, and a deletion freed it in 2 s.
The build from before the fix called its journal corrupt and skipped offsets, in one of four such rounds. XFS held in 8 rounds.
On btrfs with mixed block groups nothing was lost either, but a broker that was restarted while full served no end offset until space was freed, as before the fix. Once an fsync failed there for lack of space, which took the disk offline. The changed test is as strict as before.
