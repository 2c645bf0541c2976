# A filling disk with four large replicas was never relieved

Status: fixed, other

Found by a tester of repairs.

**How it showed.** A disk at 93% had four large replicas and forty small ones, and another had room for the small. Nothing moved, and the disk filled.

**Cause.** Relief gave up after four failures, and each pass began with the same four.

**Fix.** It skips replicas that no disk has room for, and after four failures goes on at another place in each pass.

**Cost.** None.

**Tests.** `a_disk_whose_largest_replicas_fit_nowhere_is_relieved_of_small_ones`.
