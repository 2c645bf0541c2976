# An aborted transaction's offsets join the next one if a KafkaJS application sent them twice and both copies are late

Open for the offsets of a client that gives no name, and beyond any cure there. Fixed for all records. A wrong answer, as in Kafka. What was left of [a late write that was sent twice](late-write-sent-twice-is-taken.md). No fix is left to try. Found by a developer or a reviewer; which of them was not recorded.

**How it showed.** In a story: a producer of transactions v1 sends a write twice on one connection without an answer, gives the connection up, aborts and begins again. The copies arrive 200 ms apart, and the second is stored.
The connection must be under 20 s old, so it takes a request timeout of a few seconds, and a client that keeps a connection after a timeout, as KafkaJS does.

**Cause.** On a young connection, the leader took a copy that came 50 ms after the refusal as proof that the client had read it. That holds only for a client that sends no copy while it waits.

**Fix.** The leader closes the connection, and asks for no repeat. There are two exceptions, for clients that closing would harm. [aiokafka](closure-kills-aiokafka.md) later became a third.

- **Records from librdkafka 2 or later**, on a connection that is under 20 s old. It waits longer before each reconnection, so closing took a loop of one abort and one commit from 0.7 s to 10 s a round.
  Instead, the coordinator aborts its transaction and answers `INVALID_PRODUCER_ID_MAPPING`. librdkafka then takes a new epoch, and reports success to its application. The late copies are of the old epoch, and are refused.
  With no repeat to wait for, such a round now takes about 20 ms.
- **Offsets from a client that gives no name.** KafkaJS repeats them when they are refused, but neither after a timeout nor on a new connection. An application may itself send the same offsets again after a timeout, and then abort.
  No broker can cure that for a client that never goes on to a new connection. To let it commit after an abort, the broker must take some copy on the old connection, say the third.
  Three copies that were sent before the abort can arrive with the same bytes at the same times, and the broker takes the third of those.

**Cost.** After an abort or a change of leader, other producers of transactions v1 reconnect where they used to repeat a write. librdkafka sends one InitProducerId after each abort, and reconnects for its offsets after a change of their coordinator.
It is known by its `client.software.name` and `client.software.version`. So version 1 waits as above, and so does any version under a name that neither contains `rdkafka` nor begins with `confluent-kafka`. A lower `reconnect.backoff.max.ms` shortens that.

**Tests.** `a_late_write_is_kept_out_although_its_two_copies_arrive_far_apart` and `a_late_write_is_kept_out_although_librdkafka_was_set_to_keep_its_connection_after_a_timeout` were expected failures.
`late_offsets_are_kept_out_although_their_two_copies_arrive_far_apart` is one now. The stories of a repeat on one connection now give librdkafka's name, and so does one in three of the simulator's transactional producers.

**Review.** At first librdkafka was left exposed if `socket.max.fails` had been changed. The new epoch came with the review. Versions 2.0.2 and 2.16.0 were seen to take that answer without an error, the former only from librdkafka's mock broker.
The exception for offsets [did not work for KafkaJS](kafkajs-offsets-fail-after-an-abort.md). The argument that it cannot be made safe was read, and holds.

**Second review.** `late_copies_of_an_abort_and_of_its_renewal_leave_the_next_transaction_alone` is new, and passes. Other clients' late writes were also kept out after a change of leader. The changed stories are as strict as before.
By reading, librdkafka takes no new epoch while its coordinator runs the previous release, and version 1 is taken for a later one if an application sets `client.software.version` to 2 or more. The tests of confluent-kafka and KafkaJS through aborts and moves were run again, and pass.
