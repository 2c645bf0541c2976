# A nearly empty coordinator refuses everybody as full

Open. A stall. The review's coordinators 5.

**How it showed.** On real processes, as the top of its script describes.

**Cause.** Each request's bytes are added to its group's account, whether or not they are kept.

**Fix.** None has been tried yet.

**Tests.** [`idle_coordinator_says_it_is_full`](../../testing/known-bugs/scripts/idle_coordinator_says_it_is_full.py) is expected to fail.
