# Of five controllers, a wait of 0.8 s stands in for a proof

Open. A lost decision of the controllers. The review's R3.

**How it showed.** The active one of five controllers was paused with an entry that one other had acknowledged. That other restarted with an empty disk, and helped to elect a new leader.
The paused one woke, reached a third that knew nothing of the election, and committed its entry with the acknowledgement that had been forgotten.

**Cause.** The restarted one hears three others and waits 0.8 s, by when the missing one should have stepped down. A paused one has not, since its clock stands still.

**Fix.** None yet. A proof needs the three to refuse the missing one's term before they report. What limits the harm now: a decision that is lost in this way, and that
any broker has seen, halts the controllers and is [salvaged from that broker](../metadata-on-every-disk.md).

**Cost.** None.

**Tests.** `of_five_a_paused_leader_does_not_count_an_acknowledgement_that_was_forgotten` is expected to fail.
