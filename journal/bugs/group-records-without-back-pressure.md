# A large static group that restarted exhausted its coordinator

Status: fixed, other

Fixed. A crash. The review's coordinators 2.

**How it showed.** 400 static members restarted together, and each JoinGroup wrote the whole group of 8 MB. Heartbeats of 37 bytes each wrote a member of 15 MB. In both cases the broker ran out of memory.

**Cause.** Small requests write large records, and nothing bounded a coordinator's uncommitted bytes.

**Fix.** A job of over 32 KiB waits while its coordinator has 8 MiB uncommitted, or the step is full ([the workload](../coordinator-workload.md)). JoinGroups wait in their group, and are then written together.
Other requests are answered `COORDINATOR_LOAD_IN_PROGRESS`, and a heartbeat renews its session all the same.

**Cost.** Under such load, large members, commits and transactions have to retry.

**Tests.** `a_large_static_group_that_restarts_is_written_a_few_times_and_not_once_for_each_member` and `small_heartbeats_of_a_large_member_wait_for_commits_and_hold_up_no_other_group`. Seen to fail with the fix switched off. The review's scripts for this bug, which failed before, pass.

**Review.** The random test of changes of protocol passed 3,000 runs with a quarter of all jobs postponed at random, so with JoinGroups queued across conversions and failovers. No partition had two readers.
The test had to wait out a session, as one run was left with a member whose client had gone. A flood that starves an honest large request was not tried.
