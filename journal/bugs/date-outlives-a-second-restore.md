# Records were kept longer if the cluster time went back twice

Status: fixed, other

Fixed. Late expiry, which loses nothing. Found by a reviewer of [the fix for the first time](only-the-oldest-segment-is-dated.md), and reproduced in storage's tests.

**How it showed.** A disk had dated some stamps from the future. Then the cluster time went back to before that date, as when the controllers are restored from a still
older backup. The records were kept longer by the difference.

**Cause.** A stamp that had a date was never dated again.

**Fix.** It is, if that date is in the future too.

**Cost.** None.

**Tests.** `so_does_one_that_was_dated_before_the_cluster_time_was_set_back_again` failed before the fix.

**Review.** Only read. A new date is the upper bound of a cluster time that was told after the records had been committed, so it cannot make them expire early.
