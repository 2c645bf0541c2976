# A share that hung took ever more of a broker's memory

Status: fixed, other

**Found by.** A tester of tiering, by reading. A unit test then showed it.

**Cause.** A write to a folder cannot be cancelled. After its deadline it kept its thread and up to 32 MiB, and each retry added another.

**Fix.** At most 12 puts and deletions are under way in a folder, whether or not anyone still waits for them.

**Cost.** Each takes one more task.

**Test.** `a_share_that_hangs_keeps_only_so_many_uploads_in_memory`.
