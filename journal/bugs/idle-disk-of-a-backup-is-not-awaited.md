# Restored controllers skip the records of a late holder whose new follower is on a late disk that their backup shows as empty and not open

Open. Records that are kept but not served. What [not counting a retired disk as absent](retired-disk-counts-as-absent.md) has cost. Found by the fixer of that bug.

**How it shows.** The controllers' backup shows a disk that has no replicas and is not open. It is opened later, is given a replica, and a holder acknowledges a record with it.
The controllers are restored. That holder and that disk are over 10 s late, and the broker shows another disk that has seen nothing since the backup. The other replicas then skip the record's offset.

**Cause.** To the restored controllers this is one dead broker beside a disk that had been out of service before, which must heal unaided (`is_out_of_service` in `controller/src/state_machine/unheard.rs`).

**What was tried.** Counting such a disk as absent was the earlier behaviour. It made one dead broker need an operator at every restart of everything, for as long as the disk was listed.
A disk that hangs or fails for good looks like one that is late, so no rule can tell the two cases apart in time.

**Until then.** After restoring controllers, start all the brokers before them. The rest is as for [a holder that went on alone](skip-gives-up-a-lone-holders-records.md).

**Tests.** `they_also_wait_if_the_backup_shows_that_disk_as_not_open` is expected to fail. `restored_controllers_wait_for_a_late_holder_beside_a_late_disk_that_their_backup_shows_empty` is the control.
