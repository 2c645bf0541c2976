# A dead group member stays while coordinators keep changing

Open. A stall. The review's K22.

**How it showed.** On real processes, as the top of its script describes.

**Cause.** Each new coordinator gives every member a whole session.

**Fix.** None has been tried yet.

**Tests.** [`dead_member_outlives_coordinator_changes`](../../testing/known-bugs/scripts/dead_member_outlives_coordinator_changes.py) is expected to fail.
