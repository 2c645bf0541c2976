# A journal that is cut off inside a group commit does not serve that commit's intact batches

Open. Lost data, if no other replica has them. Found by `one_damaged_file_costs_only_the_batches_that_are_hit`, with `SEED=98` at the time.

**How it shows.** The journal's last file is cut short in the middle of a group commit. The disk opens as lossy, and the batches of that group commit which lie before the cut are not served.
A bad sector in the very last group commit does the same to the batches around it, if the broker died before it could write another.
They are kept in a `*.aside` file, where `hawser disk dump --salvage` reads them.

**Cause.** Recovery does not mend damage that reaches the journal's end, so that it is still to be seen after an interrupted recovery. A group commit is replayed whole or not at all.

**Fix.** None has been built. Recovery could record the damage in a checkpoint first, and then replay the outlined group commits.

**Tests.** `a_cut_within_a_group_commit_costs_only_the_batches_beyond_it` and `a_bad_sector_in_the_last_group_commit_costs_only_the_batches_in_it` are expected to fail.
`one_damaged_file_costs_only_the_batches_that_are_hit` allows for the cut, and for nothing else.
