# `hawser elect-unclean` counted too few lost records if two branches of the metadata had both skipped

Status: fixed, wrong answer

Fixed. A wrong answer. What [keeping every branch's skips](salvage-forgets-a-skip.md) had cost. Found by the fixer of that bug.

**How it showed.** After the controllers' backup, a holder acknowledged a record at offset 1 alone, and then skipped from offset 2. The controllers were restored without it, and the others skipped from offset 1, but less far.
The holder returned, its metadata was salvaged, and an operator elected it. Later the record was corrupt in every replica, and `hawser elect-unclean` said "0 records between offsets 1 and 2 are lost".

**Cause.** The partition keeps the skips of both branches, and `count_records` left out the offsets of both (`controller/src/state_machine/unclean.rs`).

**Fix.** The count goes back from the last skip, which every leader's log has. A log cannot have a skip amid which a later one begins, so such a skip is passed over.

**Cost.** None. The metadata keeps every skip as before, so the same replicas are kept and the same offsets are named.

**Tests.** `a_lost_record_is_counted_although_another_branch_had_skipped_its_offset` failed before the fix.

**Review.** On real processes both branches skipped and the late holder was elected. One of its records at the offsets of the other skip was then corrupted in every replica, and the command counted 1 record, in each of two partitions.
