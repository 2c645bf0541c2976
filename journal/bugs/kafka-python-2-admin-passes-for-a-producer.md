# An admin client of kafka-python 2 cannot ask about a group if its client id begins with `kafka-python-producer`

Status: fixed, other

Fixed. A stall of a stock client, which [the fix for that version's producers](kafka-python-2-hangs-at-a-new-coordinator.md) has caused. Found by that fix's reviewer.

**How it showed.** A producer, a consumer and an admin client of kafka-python 2.3 were given one client id, which began with `kafka-python-producer`. The admin client hung when it asked about a group. Its default id is not affected.

**Cause.** Under such an id, FindCoordinator answers with a made-up node id. A producer needs that, and uses it only to label a connection. The admin client ignores the answer's address, and waits for a broker with that id.

**Fix.** FindCoordinator always gives the true node id. Both clients send the same bytes, so no answer could suit each.

**Cost.** That version's transactional producer [hangs when a coordinator moves](kafka-python-2-hangs-at-a-new-coordinator.md), as it already did at a restart.

**Test.** `kafka_python_2s_admin_client_finds_a_group_under_a_producers_client_id` was an expected failure.
