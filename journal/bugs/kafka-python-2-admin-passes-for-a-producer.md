# An admin client of kafka-python 2 cannot ask about a group if its client id begins with `kafka-python-producer`

Open. A stall of a stock client, which [the fix for that version's producers](kafka-python-2-hangs-at-a-new-coordinator.md) has caused. Found by that fix's reviewer.

**How it showed.** A producer, a consumer and an admin client of kafka-python 2.3 were given one client id, which began with `kafka-python-producer`. The admin client hung when it asked about a group. Its default id is not affected.

**Cause.** Under such an id, FindCoordinator answers with a made-up node id. A producer needs that, and uses it only to label a connection. The admin client ignores the answer's address, and waits for a broker with that id.

**Why it is open.** Both clients send the same bytes, FindCoordinator version 2 for a group, and either may send them first on a new connection to any broker. Neither asks again after an answer that does not suit it. These cures were weighed against the client's source:

- The true id for groups brings back the producers' hang at each move of a group's coordinator, under their default settings. That is the worse bug, so the fix stays.
- Metadata could list the made-up ids as brokers. The admin client does not refresh its metadata while it waits, and would report brokers that do not exist.
- Made-up ids only for the exact default, `kafka-python-producer-` and a number, would leave an application no way to name its producers and keep them from hanging.

Give the admin client another id, or use kafka-python 3.

**Tests.** `kafka_python_2s_admin_client_finds_a_group_under_a_producers_client_id` is expected to fail. Its control is `kafka_python_2s_admin_client_finds_a_group`.
