# The simulator waited for a change of settings that a late blackout had lost

Status: fixed, other

Fixed. A false alarm of the simulator, about once in 20,000 seeds. No broker was at fault. Found by a campaign of the simulator.

**How it showed.** A run failed with "what the story waits for did not happen", in the check that tombstones do go.

**Cause.** A death in the middle of disk work is arranged up to a second ahead, so it can strike after the storm has ended. One cut the power of every node
2 ms after the check had asked for eager compaction. The request was never answered, and the check asked only once.

**Fix.** It asks again every 5 s, within the same 90 s.

**Cost.** None.

**Tests.** The seed that showed it passed with this change.

**Review.** Only read. It is as strict about expiry: the same condition must hold within the same time. It would no longer notice a request that was lost without a fault,
which the stories that change a setting do, since they ask once.
