# A resume on restored disks gives up what was uploaded after their backup

Status: fixed, lost data

It lost data (P105), though the objects stay, and `hawser restore --as` gets them. It is what is left of [the same loss at an unclean election](backup-gives-up-uploaded-records.md).

**How it shows.** The controllers and one broker get their backups, and the other disks are lost. `hawser resume --restored` goes on from that broker's log. Kafka's unclean election does so too.

**Tried.** The cure of `hawser elect-unclean`, which works in this state too, once a broker whose replica overlaps the later uploads is stopped. It looks in the store for one partition, and the election carries the result.
A resume is one request for all offline partitions, and Kafka's has no place for a manifest.

**Fix.** Both refuse a tiered partition, and name `hawser elect-unclean`. That command's plan now counts what the store keeps. So `--skip-store`, or a replica that has come back since and overlaps the uploads, needs a new plan.
And `--accept-loss` is refused until a plan has been shown.

**Cost.** Two commands for each tiered partition, where one did for all.

**Tests.** `a_resume_on_a_restored_disk_keeps_what_was_uploaded_after_the_backup`, `an_unclean_election_does_without_the_store_only_if_it_is_told_to`, `an_unclean_election_gives_up_no_more_than_its_plan_showed`.
