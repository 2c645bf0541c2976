# A crash just after an unclean election left transactions open for good

Status: fixed, wrong answer

Fixed. A stall, or a wrong answer. Found by a reviewer of the fix for [refilled offsets](offsets-refilled-after-a-crash.md).

**How it showed.** An unclean election chose a replica that lacked a transaction's marker, and its broker lost power before it had fsynced anything. The transaction was never
aborted, and the last stable offset stayed at its first record.

**Cause.** A leader aborts such transactions when its log ends where the election said that it would resume. The only holder had crashed, so it skipped a second time, past that offset.

**Fix.** That offset follows each later skip that begins at or before it.

**Cost.** None.

**Tests.** `an_unclean_election_aborts_what_is_open_though_its_leader_crashes_and_skips_again`, whose last stable offset stayed at 0 without the fix.

**Review.** Read only. Nothing was found.
