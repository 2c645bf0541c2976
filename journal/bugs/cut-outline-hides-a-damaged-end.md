# An offset was used again if every holder's last write was damaged, and its outline was cut to what a crash could leave

Status: fixed, wrong answer

Fixed. A wrong answer. What is left of [damage at the end of both files](damaged-outline-hides-a-damaged-end.md). Found by a developer or a reviewer; which of them was not recorded.

**How it shows.** A record is acknowledged, and its holders crash before they write again. On each, that group commit is damaged or blank, and the outline has lost its length.
Every disk reopens shorter and reports nothing, and the next record gets the same offset. So it may if the last intact frame of the outline lies before group commits that were never given one, as on a disk that has been full.

**Fix.** The journal is whole only where [an end mark](../recovery-table.md) says so. An acknowledged write has replaced both marks, and no cut or blank brings one back.
`a_blank_end_of_the_journal_is_reported_though_its_outline_is_cut_short` and `a_blank_end_of_the_journal_is_reported_though_its_outline_is_emptied` were expected to fail, and pass.
The rest of this entry is about the earlier fixes, which are gone. Its claim that no recovery can see the rest held only while a blank meant that nothing had been written.

**First fix: what a crash cannot explain.** A crash leaves an outline without the frame of the last group commit that was begun, and of no other. So an outline that is too short for the others now counts as a damaged end,
and so does one that is deleted from a journal file in which a group commit was begun. That holds from feature level 3 on, since an earlier release kept no outlines.

**The first fix was incomplete.** Found by a tester of that fix. It counted only the group commits after the checkpoint, so an outline that lacked 200 frames before it went unseen, and an acknowledged offset was used again.
Recovery now measures them all, from the last intact frame on. The first fix also [took a full disk for a damaged one](full-disk-passes-for-a-cut-outline.md).

**Cost.** Such an outline cannot show whether the journal has lost anything. So its loss alone makes a damaged end, and an only replica then skips offsets. No format changes.

**No recovery can see the rest.** With the group commit blank and the outline cut by one frame, the disk is byte for byte what it was before the write, which the test checks. A plain crash leaves the same,
and also the like of a cut by two frames before a blank group commit, or by one before a damaged one.
Nor can a cut be seen if the file `durable` is missing or corrupt too, since a disk that had no space for either looks the same.
An election could skip offsets whenever every holder has crashed, but then every blackout would.
A third copy on the disk would only add a third file to the case. The controllers note each disk's count of writes every 2 s, which catches any earlier write. To catch the last, every write would have to wait for them, and would stop when they do.

**What limits the harm.** It takes a crash and two different faults on every holder, one of them in the file system's own metadata. One holder without them leads, or makes the leader skip offsets.

**Tests.** `a_blank_end_of_the_journal_is_reported_though_its_outline_is_cut_short` and `so_it_is_if_both_its_outline_and_the_note_of_its_end_are_emptied` are expected to fail. The simulator excuses the disk, but not the offset, in `checks/traces.rs`.
`nor_does_it_if_every_outline_is_deleted` was an expected failure, and `a_damaged_end_is_reported_if_its_outline_lacks_more_than_a_crash_explains` is new.
`so_is_a_damaged_end_whose_outline_is_cut_before_the_checkpoint` failed with the first fix.

Two tests demanded that the loss of an outline is not reported, which this fix must do. `a_corrupt_last_group_commit_that_no_outline_has_is_a_torn_tail` now cuts off only the last frame, as a crash would.
Storage's model test now allows a damaged end, but no lossy disk, in the first recovery after it has deleted or shortened the newest outline, and again only if nothing has been written since. It still demands every durable write.

**Review.** Before the fix: the argument held for a cut of exactly one frame, and a needless skip is a cost, not a reason to leave the rest. The simulator's excuse did not apply once recovery had written over the lost group commit. It does now: see
`one_holder_whose_last_write_and_outline_are_lost_gives_its_offset_to_no_other_record`.

**Second review.** A tester found two flaws in the fix as first built, on real processes. It counted only the group commits after the checkpoint. So with a checkpoint just before the last write, as sorting takes one, an outline that lacked 200 frames went unseen, and the offset was used again.
And a disk that was upgraded while full to the last block had no space for the file `durable`, so a clean restart at level 3 passed for damage. About 1,000 other kills, stops and power cuts on ext4 and XFS did not, with full disks and 40 upgrades among them.
The torn tail's test is as strict as before. The model test is looser only in runs that have cut or deleted an outline, but then for the rest of the run, and for any outline. It does not demand that a cut is reported.

After the second fix, on real processes: an outline that was emptied or halved before the checkpoint led to a skip, with a blank last write and with a damaged one. So did a deleted outline just after recovery had made `durable` again.
By reading, the model test is stricter than before: it excuses a damaged end in fewer recoveries, and demands the same writes.
