# Deleted records returned after a recovery of the controllers

Status: fixed, wrong answer

Fixed at feature level 5. It was a stated limit, which a tester reproduced.

**How it showed.** DeleteRecords was acknowledged on slow disks. The power failed, the controllers came back empty, and 20 records were read again under "Healthy".

**Cause.** An answer waited only for the last *structural* change to be stored. A log start offset is none, and nor is the cancellation of a move. DeleteRecords waited for nothing.

**Fix.** An answer waits until half of the brokers have stored all that was committed with it, whatever its kind. DeleteRecords ends with such a request.
A broker saves what did not concern it at its next periodic heartbeat. The commands that must work without most brokers wait too, while enough disks are online.

**Cost.** DeleteRecords takes up to two heartbeats longer, and times out while fewer than half of the brokers run.
While log start offsets advance anywhere, two disks of every broker take one more fsync in each heartbeat interval.

A start was still [shown a moment before it is stored](log-start-is-shown-before-it-is-stored.md).

**Test.** `a_deletion_of_records_is_not_acknowledged_until_half_of_the_brokers_have_stored_it`.
