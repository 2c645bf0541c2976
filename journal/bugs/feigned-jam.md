# A client that feigns a saturated link keeps new producers out

Open. A stall. The review's K24.

**How it showed.** On real processes, as the top of its script describes.

**Cause.** A write that is only announced holds its share of the window for a second.

**Fix.** None has been tried yet.

**Tests.** [`feigned_jam_holds_up_new_producers`](../../testing/known-bugs/scripts/feigned_jam_holds_up_new_producers.py) is expected to fail.
