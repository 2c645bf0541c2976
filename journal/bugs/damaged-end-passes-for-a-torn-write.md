# A damaged or blanked end of the journal passed for a torn write

Status: fixed, wrong answer

Fixed. A wrong answer. The review's K6, K7 and storage 7, and the simulator's seed 92702898.

**How it showed.** Two bytes of the last write were damaged, or the journal read as zeros from some point on. The disk reopened shorter and said nothing. With no other replica left, offsets
that consumers had read were given to other records.

**Cause.** Only a later group commit could prove that an earlier one had been durable. And a blank first block, which no crash leaves, was forgotten as soon as the second block could be read.

**Fix.** [The outline](bad-sector-loses-the-rest-of-the-journal.md) gets each group commit after its fsync and before its acknowledgement. A journal that ends before its outline does, or in a file
with a blank first block, has a damaged end. Recovery reports that until the disk is next written to, and keeps the damaged bytes aside. A crash alone never causes it. Below feature level 3 the
disk is reported as lossy instead. The simulator's injection now confesses to anything when its zeros were not fsynced, since those may spare any sector.

After a power loss that takes [a second fsync](damage-on-every-holder-reuses-an-offset.md).

**Cost.** That of the outline, and a field in the checkpoint at level 3.

**Tests.** `damage_at_the_end_of_the_journal_is_reported_until_the_next_write` and `an_outline_outlasts_a_power_loss_at_once` fail when recovery is given no outlines, and
`a_journal_that_is_blank_but_for_its_second_block_does_not_reopen_as_a_new_disk` without the rule on the first block. The simulator and the model test now excuse a silent loss only where the outline may be short.

**Review.** A power loss in place of the crash did let an only replica use an offset again. That is [fixed](damage-after-a-power-loss-reuses-an-offset.md).

**Review.** 3,000 seeds of storage's model test, with unreadable blocks added, hid no loss. A bad sector in the last group commit [cost all of it](cut-journal-loses-part-of-a-group-commit.md).
