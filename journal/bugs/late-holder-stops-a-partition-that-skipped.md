# A partition that skipped under restored controllers goes offline when its late holder returns

Open. A stop, with records that are kept but not served. Found by a tester of [the fix that made every absent holder cost a skip](absent-holder-went-on-with-less-than-the-backup-requires.md).
Before that fix it took a `min.insync.replicas` of 1 in the backup.

**How it shows.** A holder commits records without the other replicas after the controllers' backup. The controllers are restored, the holder is over 10 s late, and the others skip offsets.
Once it is back and its metadata is salvaged, the partition waits for `hawser elect-unclean`, although that loses nothing if nobody has written since the restore.
`hawser status` names that election. It used to blame "a lost disk" too, which it now does only if a replica's disk is gone.

**Cause.** Each branch has released the other's holders, so none is left. The salvage sees only metadata, and cannot tell that one branch has committed nothing but its skip. The election sees the logs, but no longer knows who was a holder on which branch.

**A cure that is left to try.** The salvage could record each branch's holders. Once all have reported, and one branch's logs end with its skip, the controller could replace those replicas unasked. That has not been built.

**What limits the harm.** No record is deleted, and the election [chooses the late holder if the others have only the skip](salvage-forgets-a-skip.md). After restoring controllers, start all the brokers before them.

**Tests.** `a_late_holder_leads_unaided_if_the_others_have_written_only_a_skip` is expected to fail. `the_status_blames_no_disk_for_a_partition_that_its_late_holder_has_stopped` failed before the status was corrected.

**Review.** In four restores of real processes, with nine partitions each, the status blamed no disk, and the election that it named was accepted. With one replica stopped, it named that broker.
