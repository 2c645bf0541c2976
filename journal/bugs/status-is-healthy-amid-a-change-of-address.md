# `hawser status` can say Healthy while a node still has a controller's old address

Status: fixed, wrong answer

It broke P48. Found by reading the manual against the promises, where it stands in [the runbook](../../docs/runbooks/controller.md#change-ones-address).

**How it shows.** A dedicated controller moves, and only the controllers have been restarted. The status is healthy, although no broker can reach that one.

**Cause.** The status knows who reaches the active controller, and not who reaches a standby.

**Fix.** At feature level 6, each broker tells the active controller which controllers it cannot reach, and at which address. The status is degraded if the active one uses another address.
An idle link stops dialling after six failures, so the broker dials again every 2 s. To count every broken link to a standby would hold up rolling restarts that are safe, and to count every difference would forbid two names for one machine.
A standby's own file is not checked. The runbook restarts the controllers before the brokers.

**A window was left.** A controller that had just taken over answered before any broker's first heartbeat, and said Healthy in 16 runs of 24 on a busy machine. Its status is now provisional until it has heard every running broker, and 24 of 24 pass.
The first guess, that a broker takes a link that never connected for sound, changed nothing and was dropped.

**Test.** `status_is_healthy_amid_a_change_of_address`.
