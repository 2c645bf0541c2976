# `hawser elect-unclean` did not name the skipped offsets

Status: fixed, other

Fixed. A broken promise: the command is to name all that is lost. Found by a developer or a reviewer; which of them was not recorded.

**How it showed.** An election had skipped acknowledged records, which an absent or returning replica kept. A later unclean election deleted that replica, and named only a loss after the skip.
The command also gave only the end of its own skip. And where it gave up the records of several skips, it named only the start of the first.

**Cause.** Its text was made from the survivor's gaps and end alone.

**Fix.** It names the first and last offset of its own skip, and of every earlier one that no operator has accepted, whenever it replaces a replica that could have their records.

**Cost.** None.

**Tests.** `an_unclean_election_names_the_offsets_that_it_skips_and_those_of_an_earlier_skip`. `a_replica_that_returns_with_a_skipped_commit_is_kept_and_reported_until_it_is_given_up` now demands both ends.

**Review.** Both tests were seen to fail with the fix undone. The code was read, and nothing was found.
