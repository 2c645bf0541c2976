# A leader that loses its links evicts both followers, and refuses writes

Open. A stall. The review's promises 1.

**How it showed.** On real processes, as the top of its script describes.

**Cause.** It resigns only if both are late at the same moment, and the controller does not replace a live leader that is under min ISR.

**Fix.** None has been tried yet.

**Tests.** [`cut_off_leader_evicts_both_followers`](../../testing/known-bugs/scripts/cut_off_leader_evicts_both_followers.py) is expected to fail.
