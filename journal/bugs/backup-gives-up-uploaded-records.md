# An unclean election gave up what was uploaded after the controllers' backup

Status: fixed, lost data

Fixed. Lost data (P105), after the loss of every disk. Found by a tester.

**Cause.** The election went by the backup's pointer into the store, and a controller cannot read the store.

**Fix.** `hawser elect-unclean` first has a broker look for a later manifest, and the controller commits that with the election. If the store cannot be read, or has
several histories, or knows of a loss that the controllers have forgotten, the command refuses, and points to `hawser restore --as`. `--skip-store` accepts the loss.
It needs feature level 5; below that it refuses likewise.

**Rejected.** Having the new leader adopt the manifest after the election. Readers would first pass over the records, and the election would hide the wrong transactions.

**A hole in the fix,** found by a tester. For a user without DescribeConfigs, the command took the topic for an untiered one, and passed over the store. So did `hawser verify`. Both now ask a broker unless the config is known to be off.

**Limits.** If a running replica has some of the forgotten offsets but not all, nothing shows that it and the store have one history. The plan then names the
store's end, and says to stop that broker in order to keep the uploads. Kafka's unclean election and `hawser resume` [do not look in the store](resume-gives-up-later-uploads.md).

**Tests.** `an_unclean_election_keeps_what_was_uploaded_after_the_controllers_backup`, `an_unclean_election_does_without_the_store_only_if_it_is_told_to`, `the_store_is_not_passed_over_for_a_user_who_may_not_read_the_configs`.
