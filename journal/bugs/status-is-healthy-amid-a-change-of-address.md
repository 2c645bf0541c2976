# `hawser status` can say Healthy while a node still has a controller's old address

Open, and it has no test yet (P48). Found by reading the manual against the promises, where it stands in [the runbook](../../docs/runbooks/controller.md#limits).

**Cause,** probably: the status knows who reaches the active controller, and not who reaches a standby.

**Tried.** With three nodes that have both roles, the status rightly stayed degraded until the last restart. Dedicated controllers were not tried, nor was a fix.
