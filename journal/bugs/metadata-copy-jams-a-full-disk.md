# The copy of the metadata kept a full disk from freeing its journal

Status: fixed, lost data

Fixed. A stop. Caused by [the fix for lost controllers](lost-controller-disks.md), and found by a test of real processes.

**How it showed.** `a_topic_can_be_deleted_however_long_it_has_been_full` failed in one run of five: the deleted topic's journal file stayed.

**Cause.** The copy made the checkpoint outgrow its files, and only a checkpoint frees a journal file.

**Fix.** When a checkpoint does not fit, the disk drops the part of the copy that is in it. The broker saves the whole again once the disk has space.

**Cost.** A full disk may have an old copy of the metadata, or none.

**Tests.** `the_copy_of_the_metadata_does_not_keep_a_full_disk_from_freeing_its_journal`, which fails with the fix taken out.

**Review.** The broker may save deltas before it hears that the whole is gone. `deltas_whose_whole_a_full_disk_has_given_up_are_no_copy` shows that they are not taken for a copy, and passed at once.

**Since then** the copy has [left the journal](../metadata-on-two-disks.md), and `a_save_that_does_not_fit_keeps_the_copy_and_nothing_is_added_after_it` has replaced that test.
