# A journal that was cut off inside a group commit did not serve that commit's intact batches

Status: fixed, lost data

Fixed. Lost data, if no other replica had them. Found by `one_damaged_file_costs_only_the_batches_that_are_hit`, with `SEED=98` at the time.

**How it showed.** The journal's last file was cut short in the middle of a group commit, or had a bad sector in its very last one. The intact batches of that group commit were not served.

**Cause.** Recovery does not mend damage that reaches the journal's end, so that it is still to be seen after an interrupted recovery. It replayed only what the file itself had whole.

**Fix.** Recovery puts such group commits together in memory, from the outline and what is left in the file, and replays them. It mends the file only after a checkpoint has recorded the damage.
The disk is still reported as lossy or as having a damaged end. A batch that was hit is a gap with a known header, as anywhere else in the journal.

A replica whose uncommitted batch is hit [ends before it](corrupt-uncommitted-batch-ends-the-log.md), and is reported to the controller as it was before: as part of a disk with a damaged end, at the position before the damage.

**Cost.** If the broker restarts again before the controller has heard of that, or the replica adopted an epoch within the damage, it counts as having a lost tail, and is no holder until it has caught up.

**Tests.** `a_cut_within_a_group_commit_costs_only_the_batches_beyond_it` and `a_bad_sector_in_the_last_group_commit_costs_only_the_batches_in_it` were expected failures, and now also lose the power at each step of the recovery.
`one_damaged_file_costs_only_the_batches_that_are_hit` no longer allows for the cut.

**Review.** Read only, with the changed tests, which are as strict as before. The position that is reported for a cut is the one that was reported before the fix. The review's 14 damage cases hold.
