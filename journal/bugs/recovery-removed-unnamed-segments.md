# After damage to the journal, recovery removed the segments that the lost part had named

Fixed. Lost data. Found by reading, while the review's devices 1 was fixed.

**How it showed.** A backfilled or compacted segment is named only by an entry in the journal, until the next checkpoint. If that entry was lost, the intact file was removed as garbage.

**Cause.** Recovery removed every file that the catalog did not name, even when it knew the catalog to be incomplete.

**Fix.** A disk that has lost the end of its journal renames such segments to `*.aside`, where `hawser disk dump --salvage` reads them.

**Cost.** Their space, until an operator removes them.

**Tests.** `a_segment_that_only_a_lost_part_of_the_journal_named_is_set_aside`, which salvages nothing without the fix.
