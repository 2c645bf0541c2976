# A late JoinGroup spoke for a member that had joined again since

Status: fixed, wrong answer

Found by reading, and shown in the simulator.

**How it showed.** A JoinGroup arrived on an abandoned connection, after the member's next one. It began a generation that the member did not know of, with an outdated list of the partitions that it owns.
A cooperative assignor gives the others away at once, so they can have two readers until the next heartbeat. A static member's late first try fenced that member.

**Fix.** Like a [late heartbeat](../abandoned-requests.md#the-rule), it gets `COORDINATOR_LOAD_IN_PROGRESS` if the member's last came on a newer connection. A repeat after 100 ms is taken.

**Limit.** A coordinator knows only of the JoinGroups that came to its own broker.

**Test.** `a_late_join_neither_gives_up_what_its_member_owns_nor_fences_it`.
