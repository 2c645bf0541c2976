# The guard against late commits dropped timely ones

Status: fixed, other

Found by two testers of the clients.

**How it showed.** aiokafka hung in `stop()` after two instances had overlapped. librdkafka's admin client could not rewind a group. sarama's commit was dropped after its coordinator had left and returned.

**Cause.** Any commit on a connection that was older than the last committer's, or than the election, had its connection closed. These clients do not get over that.

**Fix.** A commit is in doubt only if it would undo something, and is then [probed](../abandoned-requests.md).

**Cost.** Up to 40 ms for such a commit.

**Tests.** `two_instances_that_overlap_both_move_their_offset_forward`, `a_rewind_on_an_old_connection_is_taken_at_once_or_when_it_is_repeated` and `a_members_only_try_to_commit_is_taken_by_a_coordinator_that_has_returned`.
