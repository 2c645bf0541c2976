# A partition that skipped under restored controllers goes offline when its late holder returns

Status: fixed, other

Fixed. A stop, with records that are kept but not served. Found by a tester of [the fix that made every absent holder cost a skip](absent-holder-went-on-with-less-than-the-backup-requires.md).
Before that fix it took a `min.insync.replicas` of 1 in the backup.

**How it shows.** A holder commits records without the other replicas after the controllers' backup. The controllers are restored, the holder is over 10 s late, and the others skip offsets.
Once it is back and its metadata is salvaged, the partition waits for `hawser elect-unclean`, although that loses nothing if nobody has written since the restore.
`hawser status` names that election. It used to blame "a lost disk" too, which it now does only if a replica's disk is gone.

**Cause.** Each branch has released the other's holders, so none is left. The salvage sees only metadata, and cannot tell that one branch has committed nothing but its skip. The election sees the logs, but no longer knows who was a holder on which branch.

**Fix.** A partition for which no running process can vouch [now waits for every holder](../one-restart-rule.md), and nothing skips offsets unasked. So only one history has records.

**Tests.** `the_record_of_a_late_holder_that_went_on_alone_is_served_unaided_and_with_no_skip`.
