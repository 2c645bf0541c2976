# `remove-broker` removed the only complete replica after the one with a gap had restarted

Status: fixed, lost data

Fixed, and [what it left open](../marks-of-damage.md) has been fixed since. Lost data (P39). Found by a tester of [an earlier fix](removal-misses-a-gap-while-no-replica-runs.md), and older than that.

**How it showed.** Broker 1 was down with the only intact copy of a record, and its removal was refused because broker 2 had reported a corrupt batch. Broker 2 restarted, and the removal was then accepted until that batch was next read. On a large disk, whose scrub takes days, that could be long.

**Cause.** A gap that corruption had opened was only in memory until the next checkpoint, and a disk that takes no writes takes no checkpoint. The restarted broker reported no gap, and that report replaced the earlier one.

**Fix.** A new gap makes the disk take a checkpoint at once (`has_new_gap` in `storage/src/catalog.rs`). The checkpoint also says where the batches lay, so they are still read again in case the sector comes back. A draft left out the gaps that recovery finds, and lost the record on real processes: the next recovery need not read the same batches.

**Cost.** One more checkpoint whenever corruption is found, paced like any other. Thousands of bad sectors cost hundreds of checkpoints. No format has changed.
A restart no longer closes the gap of a sector that works again: a backfill does, or the next round of rereading, about 20 s after the restart. On a full disk [that gap stays until space is freed](full-disk-keeps-a-healed-gap.md), which is a bug.
A partition with a batch in the journal that is corrupt on every replica now refuses writes after they all restart, until the batch comes back or is given up.

**Tests.** In `crates/storage/tests/disk/gaps.rs`, `a_gap_that_a_reader_has_found_outlasts_a_restart` fails without the fix, and `so_does_one_that_recovery_has_found` covers that draft's case. `a_file_that_was_missing_for_a_while_costs_nothing` shows that the checkpoint does not give those batches up.

**Review.** On real processes the removal stayed refused through four restarts, and the build before the fix accepted it at the first. With one replica, every record came back after sectors, segments or journal files had been unreadable, zeroed, cut short or away while the broker ran, also in 16 runs with random faults and kills. With the default settings that took 20 s after the restart, and no time before the fix.
But one case is worse, and [stays open](full-disk-keeps-a-healed-gap.md). A full disk refuses to store what it has read again (`is_refused` in `storage/src/maintenance/fill.rs`), so the gap now outlasts a restart until space is freed. Meanwhile reads and a move stop at the gap, and the status offers `elect-unclean --accept-loss`, which gives up the intact record. Free space first: the record then came back at the next round of rereading.
With 2,455 bad sectors and one replica, the disk took 362 checkpoints (244 MiB written) in 35 s, against 6 before. No write took over 10 ms, but the disk was in memory. A full disk with as many could still be restarted and freed.

**Second review.** On real processes the removal is refused through kills and clean restarts of the replica with the gap, also with a log of 270 MB. A damaged batch, a damaged header and a missing segment were served again within about 20 seconds
of coming back. Replicas with different corrupt batches mended each other, and one lasting gap made an idle broker write no more than before. If a batch in the journal is corrupt on every replica, the partition now refuses writes after they all restart,
until the batch comes back or is given up. That was so before for a batch in a segment.
