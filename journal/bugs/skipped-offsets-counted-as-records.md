# An unclean election counted skipped offsets as records

Status: fixed, wrong answer

Fixed. A wrong answer. Found by a reviewer of the fix for [refilled offsets](offsets-refilled-after-a-crash.md).

**How it showed.** A survivor's gap spanned an earlier skip, and `hawser elect-unclean` said that 11000000003 records were lost, when six were.

**Cause.** Records were counted by their offsets. The same count chooses the survivor, so a replica that held little but a skip outweighed any that had more records.

**Fix.** Both counts leave out the skips that the replica's log has.

**Cost.** None.

**Tests.** `a_gap_that_spans_a_skip_is_given_up_and_counted_by_its_records`, which failed with that number without the fix. `the_survivor_is_the_replica_with_most_records_and_skipped_offsets_are_none` was added later, and was not run without the fix.

**Review.** Read only. Nothing was found.
