# Damage to the last write of a full disk passed for a torn write

Status: fixed, wrong answer

Fixed. A wrong answer. It was named as a cost of [an earlier fix](damage-after-a-power-loss-reuses-an-offset.md), and the simulator excused it. Found by a developer or a reviewer; which of them was not recorded.

**How it showed.** A disk had no free space left, and acknowledged a write into the journal's reservation. That write was then damaged. The disk reopened without it and reported nothing, so an only replica used its offset again.

**Cause.** Nothing reserves space for the outline, so it lacked that group commit.

**Fix.** When an outline cannot grow, the journal's end is written to `durable` and fsynced. That file has one block, which is taken when the disk is opened. A journal that ends before it has a damaged end.

Reserving the outline's space would double the journal's reservation, and halve what a trim can reach with the `emergency` file. So the writes of such a disk are still not mended, as in [any journal without an outline](journal-without-an-outline-is-not-mended.md).

**Cost.** One more file on each disk, which the previous release ignores. A file system that copies on write may have no space even to write over that block, and [the write then waits](full-copy-on-write-disk-passes-for-damaged.md).

**Tests.** `damage_to_the_last_write_of_a_full_disk_does_not_pass_for_a_torn_write` and `nor_after_a_power_loss_at_any_step_of_a_recovery_that_finds_it_full` fail without the fix. The simulator demands the same.

**Review.** Three times, a disk of level 2 was filled under load, killed, opened by `ab53891`, and then by this release. Twice the file had a new position. No record was lost, and no loss was reported.
By reading, a position that is out of date can only make a disk report a loss. A disk that is already full when this release first opens it has no such file until a later opening, or until an outline lacks space while a block is free.
