# The status is healthy while the standby controllers cannot reach each other

Status: open

Found by a tester. A firewall separates the two standbys, or one has missed a change of the other's address. The status is Healthy, and `may-stop` allows the active controller's stop, after which none is active.

**Cause.** `Quorum::missing` has only the active controller's own links.

**A cure,** untried. Each standby tells the active controller whom it cannot reach.

**Test,** expected to fail: `standbys_that_cannot_talk_pass_for_healthy`.
