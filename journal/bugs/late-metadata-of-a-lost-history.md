# A broker exited when late metadata from before a restore of the controllers reached it

Status: fixed, other

Fixed. A stop. Found by the simulator.

**How it showed.** The controllers were restored from backups, and registered a restarted broker whose disks had not opened yet. Then changes arrived that the
controllers had sent before the restore. The broker applied them, found another process in its place, and exited. A late snapshot did the same.

**Cause.** A broker compared only indexes. The lost history had gone further than the new one, so its entries looked like the next ones.

**Fix.** A controller announces its term before it sends metadata, and terms are drawn at random after a restart of the quorum. So a broker takes a snapshot only in the highest term
that was announced to this very process, or in that of the last answer to it. It takes changes only in terms from its own to the highest. A first fix refused only lower terms, but
the lost history's may be the higher one.

**Cost.** Metadata that overtakes its announcement is dropped, and sent again after 0.3 to 2.4 s. Both travel on one connection, so that takes a broken connection.

**Tests.** `late_changes_from_before_a_restore_are_not_applied_to_the_new_history`, `nor_does_a_late_snapshot_replace_it` and `nor_one_of_a_history_that_had_reached_a_higher_term`. All fail without the fix.

**Review.** It did not hold if [the announcement is late too](late-announcement-of-a-lost-term.md), which has been fixed. By reading, no metadata goes out unannounced: a controller pushes only to a broker whose report it has answered in its own term.
