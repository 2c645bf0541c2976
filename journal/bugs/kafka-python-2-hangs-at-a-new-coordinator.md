# A restart of its coordinator's broker hangs a transactional producer of kafka-python 2.2 or 2.3, and under some client ids any change of coordinator does

Open under every client id if the coordinator's broker stops or dies, as in a plain rolling restart. A move of a coordinator between running brokers is fixed under the default id, and open under one that does not begin with `kafka-python-producer`.
A stall of a stock client, by faults of its own that [the cure for late requests](../late-requests.md) made easier to meet.
What [a fix](kafka-python-2-hangs-after-an-abort.md) had left. Found by a developer or a reviewer; which of them was not recorded.

**How it showed.** Six of six producers of kafka-python 2.3.3 hung within six rounds of preferred leader elections. Nothing was lost, and nothing aborted was read.
On `ab53891` they all hung when their groups' coordinators moved, and when brokers were restarted. But they survived moves of their transaction coordinators.
After the fix, a tester of the promises ran version 2.3.0 under its default client id. All eight producers hung in 12 controlled restarts, and three of eight in five.

**Cause.** These versions raise an `AttributeError` at any error in the answer to their offsets. And they keep one connection for each coordinator's node id. Once that has closed, they drop the next request for that id, and wait for its answer for ever.
A new coordinator must refuse or close a connection that is older than its election, since a request on it may be late.

**Fix.** The client uses the node id in the answer to FindCoordinator only to label a connection. So it is given a new id at each lookup, with the true address. A coordinator closes its connection where it would answer another client with
`NOT_COORDINATOR`, `COORDINATOR_NOT_AVAILABLE` or `COORDINATOR_LOAD_IN_PROGRESS`. The client then looks the coordinator up, and repeats the request on a new connection. No request is trusted that was not before.

**Why the rest is open.** These versions send no ApiVersions after their first connection, so only the client id tells them apart. Their versions are also KafkaJS's or sarama's, which take the node id for a broker's.
To take their requests on trust would [commit aborted offsets](late-request-acts-on-next-transaction.md), which is worse. Let the producer's `client_id` begin with `kafka-python-producer`.

Under any id they still hang if their coordinator's broker stops or dies while they have no request in flight there. The client finds the connection closed, and drops its next request without having sent anything, so no answer of a broker can prevent that.
A stopping broker could only keep each such connection open until its next request. An idle producer may never send one, and a crash would not be helped, so that was not built. Use kafka-python 3.
They also hang if they are sent to a coordinator that refuses the connection, as a dead one does until it is fenced.

**Cost.** Such a producer logs node ids that no broker has, and has a connection of its own to each of its two coordinators. No other client that gives no name may have a client id that begins with `kafka-python-producer`:
an admin client of kafka-python 2 takes the made-up id for a broker's, and [hangs when it asks about a group](kafka-python-2-admin-passes-for-a-producer.md).

**Tests.** `kafka_python_2_follows_its_coordinators_away_and_back` and `kafka_python_2_goes_on_at_coordinators_that_have_returned` fail without the fix. Their control is `kafka_python_2s_late_offsets_are_kept_out_of_its_next_transaction`.
`kafka_python_2_goes_on_at_a_coordinator_that_has_returned_under_a_client_id_of_its_applications` is expected to fail, and so is `kafka_python_2_goes_on_after_a_restart_of_its_coordinators_broker`, under the default id.
After the fix, none of six producers hung in 32 rounds of elections with version 2.3.3, in 12 with 2.2.21, or in ten with 3.0.12. Four hung in six restarts, and all six in elections under another client id.

**Review.** Consumers and admin clients of 2.2, 2.3 and 3 ran beside a producer that changed between four groups, through six rounds of elections. None hung under its default client id, and no connections piled up.
With one id for all three, the admin client of 2.3 hung, as the cost now says. No ids piled up in 25 s under min ISR. Four of four producers hung when their coordinator died while the controllers had no majority. Four producers with SASL survived 12 rounds.
