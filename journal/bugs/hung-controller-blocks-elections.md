# One controller with a hung disk kept the other two from electing a leader

Status: fixed, other

Fixed. A stop. The review's faults 4.

**How it showed.** Two sound controllers of three elected nobody, after the leader lost power with an entry that had reached only the hung one's memory.

**Cause.** A controller reported the end of its log in memory, and restarted ones took that as the floor for their votes.

**Fix.** It reports what is durable. Nothing else can have counted toward a commit.

**Cost.** None.

**Tests.** `an_entry_that_is_only_in_the_memory_of_a_controller_with_a_hung_disk_blocks_no_election`.
It fails with the fix taken out.

**Review.** Read only. Nothing was found.
