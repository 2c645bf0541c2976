# `hawser status` can say Healthy while a node still has a controller's old address

Status: open

Open. It breaks P48. Found by reading the manual against the promises, where it stands in [the runbook](../../docs/runbooks/controller.md#limits).

**How it shows.** A dedicated controller moves, and only the controllers have been restarted. The status is healthy, although no broker can reach that one.

**Cause.** The status knows who reaches the active controller, and not who reaches a standby.

**A cure, untried.** Each node tells the controllers which of them it cannot reach, and at which address. The status is degraded if the active controller hears that one at another address.
The node's present mark of an unreachable peer would not do: an idle link stops dialling after six failures, so the mark outlasts a standby's plain restart. The node would have to keep dialling.
To count every broken link to a standby would also hold up rolling restarts that are safe.

**Test.** `status_is_healthy_amid_a_change_of_address` is expected to fail.
