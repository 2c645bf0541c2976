# A copy can keep a replaced value that its source has compacted away

Open. It is what remains of a tester's find in [the fix of a loss](copy-compacts-before-its-source.md). Each key's latest value is right, and the promotion ends it.

**Cause.** The copy follows only new holes above the highest, and searches only for the successors of records outside transactions. So an old key's value stays until a later record is replaced too.

**Next.** Sample below that hole as well, against the copy, and follow a transaction to its marker.

**Test.** `a_new_hole_below_the_highest_is_looked_for` is expected to fail.
