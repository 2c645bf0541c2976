# One flipped bit in each checkpoint lost a whole disk

Status: fixed, lost data

Fixed. Lost data. The review's K9.

**How it showed.** With the other two disks lost, 200 of 200 records were gone although all their bytes were intact. `hawser disk dump` could not read them either.

**Cause.** A checkpoint was used only if one copy was intact as a whole, and nothing could read a disk without one.

**Fix.** Where the copies differ, each stretch is tried from either until the checksum holds. The same bit in both is located by a 64-bit checksum, which now follows each checkpoint.
If both are damaged beyond that, the disk stays offline and untouched, and `hawser disk dump` searches its files for frames.

**Cost.** Eight bytes after the checkpoint, which the previous release ignores, so they are written at any feature level. No broker rebuilds a catalog from frames: they do not say what was committed, trimmed or adopted in journal files that have been freed.

**Tests.** `a_flipped_bit_in_each_checkpoint_costs_nothing` fails without the repair. Also `the_same_flipped_bit_in_both_copies_is_corrected`, `copies_that_are_damaged_in_different_places_are_put_together` and
`every_intact_batch_can_be_salvaged_from_a_disk_with_no_checkpoint`. `a_disk_that_has_lost_both_checkpoints_fails_rather_than_starting_empty` now blanks both copies, since a flipped bit no longer loses them.

**Review.** Read only. Nothing was found.
