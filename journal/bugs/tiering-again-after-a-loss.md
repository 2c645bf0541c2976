# After an unclean election, turning tiering off and on set the earliest offset back

Status: fixed, wrong answer

**Found by.** A tester of tiering.

**How it showed.** It went from 11,000,000,000 to 1,000, where no consumer got anything, and uploads stopped.

**Cause.** The leader trims its disk to the end of the skip, but the start was raised only to the uploaded end.

**Fix.** It is raised to the local start.

**Cost.** None.

**Tests.** `the_earliest_offset_stays_if_tiering_is_turned_off_and_on_after_the_loss_of_every_replica`.
