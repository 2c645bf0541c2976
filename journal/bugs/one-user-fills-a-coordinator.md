# One user can fill a coordinator, and lock others out of their groups

Open. A stall. The review's K27.

**How it showed.** On real processes, as the top of its script describes.

**Cause.** The memory budget has no share for each user.

**Fix.** None has been tried yet.

**Tests.** [`one_user_locks_others_out_of_their_groups`](../../testing/known-bugs/scripts/one_user_locks_others_out_of_their_groups.py) is expected to fail.
