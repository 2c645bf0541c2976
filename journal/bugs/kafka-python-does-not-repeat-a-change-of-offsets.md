# kafka-python's admin client could not delete or alter a group's offsets

Status: fixed, other

Found by the tester of [the new guard against late commits](closures-drop-timely-commits.md).

**How it showed.** With no fault, `delete_group_offsets`, `alter_group_offsets` and `commit_async` failed on a connection that was older than the last change.

**Cause.** It was asked to repeat the request, which it does not.

**Fix.** It is only probed, like any client, [unless it may have moved on](../abandoned-requests.md#the-rule).

**Test.** `a_rewind_on_an_old_connection_is_taken_at_once_or_when_it_is_repeated`.
