# A deletion amid a change of stores made later records expire early

Status: fixed, lost data

Fixed by reading. It was a tester's lead (P28), and is not known to have been reproduced.

**Cause.** A manifest that was written while objects were missing counted the deleted ones in its size, and `retention.bytes` went by that.

**Fix.** A listing charges the excess to the oldest object, so the size after each object is right.

**Test.** `objects_that_were_deleted_while_they_were_missing_make_no_others_expire`.
