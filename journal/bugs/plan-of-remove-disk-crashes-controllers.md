# `hawser remove-disk --plan` crashed the controllers

Found by a tester of another fix to that command.

**How it showed.** With one failed disk, the command made the active controller panic, and its retry the next one. The quorum was lost until they were started again.

**Cause.** A plan is made by carrying the operation out and undoing it. Nothing could undo a change of a broker's disks.

**Fix.** That is undone as a broker's removal is.

**Cost.** None.

**Test.** `a_failed_disk_whose_broker_vouches_for_nothing_is_waited_for_until_it_is_removed` now asks for the plan first.
