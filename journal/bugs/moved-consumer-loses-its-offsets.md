# A consumer that had moved early skipped records once the source forgot its group

Status: fixed, lost data

Fixed. A tester found this cost of [deleting the offsets that the source has deleted](deleted-offsets-return-at-a-promotion.md). The consumer skipped 100 of 500 records.

**Cause.** It had committed nothing here for a quiet partition, so that offset was still the mirror's, and went at the consumer's next restart.

**Fix.** If a group has a member or a commit in any of the mirror's topics here, the offsets that the source drops become its own.

**Cost.** None.

**Test.** `a_group_that_has_moved_here_keeps_its_quiet_partitions_when_the_source_forgets_it`.
