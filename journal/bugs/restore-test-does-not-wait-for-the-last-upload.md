# A restore's test killed its source before the last upload

Status: fixed, other

A race in a test. No restore lost a record.

**How it showed.** Once, in a fresh clone, `a_restore_of_more_than_the_disks_hold_ends` read 200,384 of 201,326 records after a restore that had succeeded.

**Cause.** The test waited until the store listed more than 192 MiB, and then killed the source. Each record takes 1,033 bytes there, and the test writes one for each 1,000.
So the wait could end with the last 6,400 records not uploaded.

**Staged** on `ea781db6`, with the test's own commands. 200,384 records were written and uploaded. Then `segment.ms` was raised to 8 s, and the other 942 were written.

| the source is killed | bytes that the store lists | the last object ends at | the restore gives |
|---|---|---|---|
| As soon as the old wait allows | 206,994,245, where the wait asked for 201,326,592 | 200,384 | 200,384 |
| After the last upload | 207,967,385 | 201,326 | 201,326 |

Both times the restore gave all that the store held. The failed run's store was not kept, so this shows that the race gives that very result, and not that it was that run's cause.

**Fix.** The test first waits until ListOffsets names the last record as uploaded. It keeps its old wait and every assertion.
