# A busy partition's copy never expired anything

Status: fixed, wrong answer

Fixed. A tester found it in the code, and showed it with 50 writes a second: the source started at 2,500, and the copy at 0.

**Cause.** Only a run without records carried the source's log start, and a busy partition never had one.

**Fix.** Any run carries it, once a second. `status` and `promote` compare the log starts too.

**Test.** `a_partition_that_is_never_idle_has_its_log_start_proposed_too`.
