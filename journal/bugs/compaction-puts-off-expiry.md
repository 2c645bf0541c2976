# Each pass of compaction put off the expiry of records that were stamped in the future

Status: fixed, other

Fixed. Late expiry, which loses nothing. Found by the simulator, with seed 5435 at the time.

**How it showed.** After a salvage had set the cluster time back, a `compact,delete` topic kept its records until the cluster time reached their stamps again.

**Cause.** A disk dates such a stamp by when it first saw it, and knew those records by their segments. Compaction copies them to new segments, so their age began again with each pass.

**Fix.** A segment keeps the date that its offsets were given, whatever made it.

**Cost.** None.

**Tests.** `nor_does_compaction_make_such_a_segment_young_again` fails without the fix. The seed passes.

**Review.** The dates were dropped when a deletion was submitted, and so could be taken again before it was applied. [They now go when it is applied](only-the-oldest-segment-is-dated.md).
