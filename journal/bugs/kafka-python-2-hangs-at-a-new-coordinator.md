# A restart or a move of any coordinator can hang a transactional producer of kafka-python 2.2 or 2.3

Status: not fixed

It remains under every client id if any coordinator moves, or a coordinator's broker stops or dies. It hangs with Kafka too. Moves of its transaction coordinator alone are fixed only in part: a tester's producers, which sent offsets and sometimes aborted, hung four times in two runs, when the group's coordinator closed their connection. One hung with Kafka.
A stall of a stock client, by faults of its own that [the cure for late requests](../late-requests.md) made easier to meet.
What [a fix](kafka-python-2-hangs-after-an-abort.md) had left. Found by a developer or a reviewer; which of them was not recorded.

**How it showed.** Six of six producers of kafka-python 2.3.3 hung within six rounds of preferred leader elections. Nothing was lost, and nothing aborted was read.
On `ab53891` they all hung when their groups' coordinators moved, and when brokers were restarted. But they survived moves of their transaction coordinators.
After the fix, a tester of the promises ran version 2.3.0 under its default client id. All eight producers hung in 12 controlled restarts, and three of eight in five.

**Cause.** These versions raise an `AttributeError` at any error in the answer to their offsets. And they keep one connection for each coordinator's node id. Once that has closed, they drop the next request for that id, and wait for its answer for ever.
A coordinator that has returned probes a call on an old connection. It used to close that connection at an EndTxn that may be a late copy: if this transaction and an earlier one had both spanned a change of coordinator.

**A fix that was [taken out again](../one-rule-for-late-requests.md#options-that-were-dropped),** since it could commit half of a transaction. From a client that gives no name, version 1 of that request gets `COORDINATOR_LOAD_IN_PROGRESS` eight times, and is then probed and taken. That takes about a second.
A late one passes only if its client has left nine copies unanswered on one connection, and a proxy hides the closure, since [each coordinator counts for itself](repeats-before-a-move-vouch-for-a-late-end.md). We first guessed version 2 from its source, but it takes every broker for Kafka 2.6.

Six busy producers of version 2.3.3 went through six rounds of each:

| | hung | with Kafka 4.4 |
|---|---|---|
| their transaction coordinators move | 2 and 5, in two runs before the fix. Through nine rounds, 6 before it and 0 after | 0 |
| their groups' coordinators move | 6, on `3e039ad4` | 6 |
| brokers restart | 6, on `3e039ad4` | 6 |

**Why no broker cures it.** If its coordinator's broker stops or dies, the client finds the connection closed, and drops its next request without having sent anything. It also hangs if it is sent to a coordinator that refuses the connection. Use kafka-python 3.

**What was tried.** A made-up node id at each lookup, and a closure in place of each error, carried it through moves between running brokers: none of six producers hung in 32 rounds of elections. But four hung in six restarts,
it went by the client id, and it [hung that version's admin client](kafka-python-2-admin-passes-for-a-producer.md). So it was removed.

**Tests.** `kafka_python_2_goes_on_at_coordinators_that_have_returned` passes. `kafka_python_2_follows_its_coordinators_away_and_back`, `kafka_python_2_commits_although_two_transactions_have_spanned_a_move` and `kafka_python_2_goes_on_after_a_restart_of_its_coordinators_broker` are expected to fail.
