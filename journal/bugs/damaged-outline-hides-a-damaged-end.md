# Damage at the end of both the journal and its outline passed for a torn write

Status: fixed, wrong answer

Fixed. A wrong answer. It was listed among the limits of the guarantees, and the simulator excused it. Found by a developer or a reviewer; which of them was not recorded.

**How it showed.** A record was acknowledged, and the power failed. On each holder its group commit was damaged, and so was the last frame of the outline. Every disk reopened shorter and reported nothing, and the next record got the same offset.

**Cause.** Recovery took a bad frame at the end of an outline for a torn one, and ignored it. But a frame is begun only once its group commit is durable, so even a torn one proves that.

**Fix.** Recovery works out how long the outline would be with the frames of all the group commits that it can read. If the file is longer, a later one was durable, and the journal has a damaged end.
That holds whatever the bytes are, zeros and unreadable sectors included. It is noted in the file `durable` before the outline is cut. A disk that fills up in the middle of a frame now cuts that off at once.

**Cost.** Recovery reads the last outline once more. No format changes. If an earlier build left part of a frame on a full disk, the first opening may report a damaged end although nothing is lost.
[An outline that is cut to what a crash could leave still hides the damage](cut-outline-hides-a-damaged-end.md).

**Tests.** `nor_does_it_if_a_bad_sector_has_the_end_of_every_outline_too` and `damage_at_the_end_of_both_the_journal_and_its_outline_does_not_pass_for_a_torn_write` failed before the fix.
`damage_at_the_end_of_an_outline_alone_is_no_loss_wherever_the_checkpoint_lies` is the control. The simulator no longer excuses this case. Storage's model test still excuses any damage to both files.

**Review.** No false report was found. `a_power_loss_is_no_damage_though_the_disk_fills_up_and_the_outline_keeps_only_its_size` cuts the power at every step of writes that fill the disk and raise its level,
and lets the size outlast the bytes, as real file systems may. No real file system had its power cut. By reading, a damaged end is reported needlessly if a torn or damaged frame follows
a damaged group commit that has no frame and lies before the checkpoint.
