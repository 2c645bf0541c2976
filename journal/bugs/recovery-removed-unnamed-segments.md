# After damage to the journal, recovery removed the segments that the lost part had named

Status: fixed, lost data

Fixed. Lost data. Found by reading, while the review's devices 1 was fixed.

**How it showed.** A backfilled or compacted segment is named only by an entry in the journal, until the next checkpoint. If that entry was lost, the intact file was removed as garbage.

**Cause.** Recovery removed every file that the catalog did not name, even when it knew the catalog to be incomplete.

**Fix.** A disk that has lost the end of its journal renames such segments to `*.aside`, where `hawser disk dump --salvage` reads them.
Likewise, a folder with nothing left but a first journal file that has been written to is no longer labelled as a new disk.

**Cost.** Their space, until an operator removes them.

**Tests.** `a_segment_that_only_a_lost_part_of_the_journal_named_is_set_aside`, which salvages nothing without the fix, and `a_disk_that_has_only_its_first_journal_file_left_is_not_taken_for_a_new_one`.

**Review.** Read only. Nothing was found.
