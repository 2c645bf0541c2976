# An unclean election gives up what was uploaded after the controllers' backup

Open. Found by a tester (P105). It takes the loss of every disk.

**Cause.** The election goes by the backup's pointer into the store.

**Done.** It no longer says that the store has no other records, and points to `hawser restore --as`, which still gets them.

**Not tried.** To commit the store's later manifest before the election.

**Test.** `an_unclean_election_keeps_what_was_uploaded_after_the_controllers_backup` is expected to fail.
