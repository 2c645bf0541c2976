# A setting that was acknowledged on full disks was undone, and records were deleted by the old one

Status: fixed, lost data

Fixed. It was a stated limit until a tester showed that it loses records.

**How it showed.** `retention.ms=-1` was acknowledged while no broker could write. After a crash and the loss of the controllers' disks the status was healthy, and the old retention deleted every record.

**Cause.** A broker whose disks were all full counted as having stored what it had in memory, since it takes a change to free them.

**Fix.** Such a change still takes effect, but is acknowledged only once half of the brokers have it on disk. A deletion frees the space that it needs. Memory still does for a new replica to join an ISR, which acknowledges nothing.

**Cost.** While most brokers cannot add to a file, changes time out although they are in force. The status says so.

**Test.** `a_setting_that_full_disks_cannot_store_is_not_acknowledged_until_they_have`.

A move was [an exception at first](recovery-forgets-an-acknowledged-move.md).
