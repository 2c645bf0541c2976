# A copy kept a replaced value that its source had compacted away

Status: fixed, wrong answer

Fixed. It was what remained of a tester's find in [the fix of a loss](copy-compacts-before-its-source.md). Each key's latest value was right.

**Cause.** The copy followed only new holes above the highest, and searched only for the successors of records outside transactions.

**Fix.** Every other sample is of the whole log, and any hole is checked against the copy. The search follows each transaction to its marker.

**Cost.** A read of 64 KiB of the copy for each sample that has a hole. A search that shows nothing new is followed by a pause a hundred times as long.
Like any replica, the copy still waits for its own `min.cleanable.dirty.ratio` or `max.compaction.lag.ms`, and samples take long to find a single new hole in a large log.

**Tests.** `a_new_hole_below_the_highest_is_looked_for`, `only_a_committed_record_is_replaced_or_replaces_another`, `so_does_one_that_a_transaction_wrote`.
