# The order of a move off full disks timed out

Status: fixed, other

Fixed. Found by a tester, as a cost of [waiting until a move is stored](recovery-forgets-an-acknowledged-move.md).

**Cause.** Failovers used up the spare space of the metadata's file, and a restarted broker needs a new file.

**Fix.** Saves draw on the reserve's share for live writes, and leave those for sorting and compaction. If that share is gone too, the order still times out.

**Tests.** `a_full_disk_saves_from_its_reserve_beyond_the_spare_space_and_after_a_restart`, `saves_leave_a_full_disk_what_it_needs_to_free_itself`.
