# A disk that was upgraded while full passed for damaged

Status: fixed, wrong answer

Fixed. A wrong answer, but no loss. A regression from [the fix for a cut outline](cut-outline-hides-a-damaged-end.md), which was never released. Found by a tester of that fix.

**How it showed.** Another program kept a disk of `ab53891` full to the last block. It was upgraded, given a few trims, and restarted cleanly. It reported a damaged end, and an only replica skipped from offset 50 to 11,000,000,000.

**Cause.** Recovery took each keyed group commit beyond the position in the file `durable` for one that had been given a frame. But there had been no space for that file either.
Its fixer found two more ways, by reading. Recovery drops an outline's damaged frames, which looked like a cut if it was interrupted before it had made them again.
And an outline for which there had been no space looked deleted after a crash in its first group commit.

**Fix.** A missing frame proves nothing unless `durable` is whole. Whoever leaves group commits without frames notes their end there: recovery when it makes that file or drops frames, and the journal before it writes without an outline.

**Cost.** Such a recovery takes one more fsync. A cut outline goes unseen if `durable` is lost with it. No format changes.

**Tests.** `a_disk_that_was_upgraded_while_full_does_not_pass_for_damaged`, `nor_does_one_that_loses_power_when_it_has_had_no_space_to_make_an_outline` and
`an_outline_that_recovery_has_rid_of_damaged_frames_does_not_pass_for_a_cut_one` fail without the fix.

**Review.** The tester's script passed five of five times, on tmpfs and ext4. About 340 kills, stops and power cuts, most of them in runs that also filled the disk or used up its inodes, lost nothing and never passed for damage.
