# A promotion lacked the records that a restore had brought back to the source

Status: fixed, lost data

Fixed. A tester undid a DeleteRecords from a backup. All checks passed with 100 of 1,000 records.

**Cause.** Nothing compared the log starts.

**Fix.** A copy that starts later than its source is a fault for `status`, `verify` and `promote`. It is no halt, since deleting those records again mends it.

**Test.** `records_that_a_restore_brings_back_to_the_source_are_missed`.
