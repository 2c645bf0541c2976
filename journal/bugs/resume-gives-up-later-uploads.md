# A resume on restored disks gives up what was uploaded after their backup

Status: open

Open. Lost data (P105), though the objects stay, and `hawser restore --as` gets them. It is what is left of [the same loss at an unclean election](backup-gives-up-uploaded-records.md).

**How it shows.** The controllers and one broker get their backups, and the other disks are lost. `hawser resume --restored` goes on from that broker's log. Kafka's unclean election does so too.

**Tried.** The cure of `hawser elect-unclean`, which works in this state too, once a broker whose replica overlaps the later uploads is stopped. It looks in the store for one partition, and the election carries the result.
A resume is one request for all offline partitions, and Kafka's has no place for a manifest. Neither was changed.

**Test.** `a_resume_on_a_restored_disk_keeps_what_was_uploaded_after_the_backup` is expected to fail.
