# A dead group member stayed while coordinators kept changing

Status: fixed, other

Fixed. A stall. The review's K22.

**How it showed.** A dead member with a session of 10 s still held its partition after 61 s and nine changes of coordinator.

**Cause.** Each new coordinator gave every member a whole session.

**Fix.** A coordinator writes down how long it has waited for each member that it has not heard from since its load: first after a quarter of the session or 4 s, whichever is shorter, and then each time that the wait has doubled.
Its successor waits only for the rest, but at least that first interval. The member's first request erases the record.

**Cost.** A new type of record, from feature level 3. Nothing changes before that level, or if no coordinator lasts for the first interval.

**Tests.** `a_dead_classic_member_is_removed_although_no_coordinator_lasts_for_its_session` and `a_dead_members_partitions_are_handed_on_although_no_coordinator_lasts_for_its_session`. Seen to fail with the fix switched off. The review's scripts for this bug, which failed before, pass.

**Review.** Read, looking for a live member that loses its session: none was found. The random tests of consumer groups passed at feature level 3, with failovers.
