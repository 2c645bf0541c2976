# A broker exited when late metadata from before a restore of the controllers reached it

Fixed. A stop. Found by the simulator.

**How it showed.** The controllers were restored from backups, and registered a restarted broker whose disks had not opened yet. Then changes arrived that the
controllers had sent before the restore. The broker applied them, found another process in its place, and exited. A late snapshot did the same.

**Cause.** A broker compared only indexes. The lost history had gone further than the new one, so its entries looked like the next ones.

**Fix.** Terms never fall within one history, so a broker ignores changes and snapshots of a lower term than its own. The exception is a snapshot when the controllers' last answer to
this very process had a lower term too, since a salvage that never heard of the broker's term may have chosen such a one.

This does not help if the lost history had the higher term, which takes a restart of the quorum between the backup and the restore.

**Cost.** None.

**Tests.** `late_changes_from_before_a_restore_are_not_applied_to_the_new_history` and `nor_does_a_late_snapshot_replace_it`. Both fail without the fix.
