# A restart of its coordinator's broker hangs a transactional producer of kafka-python 2.2 or 2.3, and so does a change of coordinator

Open under every client id if a coordinator moves, or its broker stops or dies, as in a plain rolling restart.
A stall of a stock client, by faults of its own that [the cure for late requests](../late-requests.md) made easier to meet.
What [a fix](kafka-python-2-hangs-after-an-abort.md) had left. Found by a developer or a reviewer; which of them was not recorded.

**How it showed.** Six of six producers of kafka-python 2.3.3 hung within six rounds of preferred leader elections. Nothing was lost, and nothing aborted was read.
On `ab53891` they all hung when their groups' coordinators moved, and when brokers were restarted. But they survived moves of their transaction coordinators.
After the fix, a tester of the promises ran version 2.3.0 under its default client id. All eight producers hung in 12 controlled restarts, and three of eight in five.

**Cause.** These versions raise an `AttributeError` at any error in the answer to their offsets. And they keep one connection for each coordinator's node id. Once that has closed, they drop the next request for that id, and wait for its answer for ever.
A coordinator that has returned probes a call on an old connection. It closes that connection only at an EndTxn that may be a late copy: if this transaction and an earlier one have both spanned a change of coordinator.

Six busy producers of version 2.3.3 went through six rounds of each:

| | hung | with Kafka 4.4 |
|---|---|---|
| their transaction coordinators move | 2 and 5, in two runs; the two that were traced by that closure | 0 |
| their groups' coordinators move | 6, on `3e039ad4` | 6 |
| brokers restart | 6, on `3e039ad4` | 6 |

**Why no broker cures it.** If its coordinator's broker stops or dies, the client finds the connection closed, and drops its next request without having sent anything. It also hangs if it is sent to a coordinator that refuses the connection.
To take that EndTxn on trust could [end the wrong transaction](late-request-acts-on-next-transaction.md). Use kafka-python 3.

**What was tried.** A made-up node id at each lookup, and a closure in place of each error, carried it through moves between running brokers: none of six producers hung in 32 rounds of elections. But four hung in six restarts,
it went by the client id, and it [hung that version's admin client](kafka-python-2-admin-passes-for-a-producer.md). So it was removed.

**Tests.** `kafka_python_2_goes_on_at_coordinators_that_have_returned` passes. `kafka_python_2_follows_its_coordinators_away_and_back` and `kafka_python_2_goes_on_after_a_restart_of_its_coordinators_broker` are expected to fail.
