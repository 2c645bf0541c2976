# Restored controllers skip the records of a late holder whose new follower is on a late disk that their backup shows as empty and not open

Status: fixed, lost data

Fixed. Records that are kept but not served. What [not counting a retired disk as absent](retired-disk-counts-as-absent.md) has cost. Found by the fixer of that bug.

**How it shows.** The controllers' backup shows a disk that has no replicas and is not open. It is opened later, is given a replica, and a holder acknowledges a record with it.
The controllers are restored. That holder and that disk are over 10 s late, and the broker shows another disk that has seen nothing since the backup. The other replicas then skip the record's offset.

**Cause.** To the restored controllers this is one dead broker beside a disk that had been out of service before, which must heal unaided.

**Fix.** A partition for which no running process can vouch [now waits for every holder](../one-restart-rule.md), and nothing skips offsets unasked.

**Tests.** `they_also_wait_if_the_backup_shows_that_disk_as_not_open`.
