# An aborted transaction's offsets join the next one if a KafkaJS application sent them twice and both copies are late

Status: fixed, wrong answer

Fixed. A wrong answer, as in Kafka. What was left of [a late write that was sent twice](late-write-sent-twice-is-taken.md). Found by a developer or a reviewer; which of them was not recorded.

**How it showed.** In a story: a producer of transactions v1 sends a write twice on one connection without an answer, gives the connection up, aborts and begins again. The copies arrive 200 ms apart, and the second is stored.
The connection must be under 20 s old, so it takes a request timeout of a few seconds, and a client that keeps a connection after a timeout, as KafkaJS does.

**Cause.** On a young connection, the leader took a copy that came 50 ms after the refusal as proof that the client had read it. That holds only for a client that sends no copy while it waits.

**Fix.** No repeat is believed, from any client. A write that cannot be shown to be timely has its connection closed. See [the design](../late-requests.md).

We had called the case of offsets incurable, since KafkaJS does not send them again on a new connection. But it opens one by itself if the old one was closed before its abort was answered.

librdkafka waits longer before each reconnection, so closing took a loop of one abort and one commit from 0.7 s to 10 s a round. From its version 2 on, the coordinator aborts its transaction and answers `INVALID_PRODUCER_ID_MAPPING`.
librdkafka then takes a new epoch, and reports success to its application. The late copies are of the old epoch, and are refused. Versions 2.0.2 and 2.16.0 were seen to take that answer, the former only from librdkafka's mock broker.

**Cost.** KafkaJS's `sendOffsets` can fail once after its group's coordinator has moved. librdkafka 1 waits as above, and so does any version under a `client.software.name` that neither contains `rdkafka` nor begins with `confluent-kafka`.
A lower `reconnect.backoff.max.ms` shortens that.

**Tests.** `late_offsets_are_kept_out_although_their_two_copies_arrive_far_apart`, `a_late_write_is_kept_out_although_its_two_copies_arrive_far_apart` and
`a_late_write_is_kept_out_although_librdkafka_was_set_to_keep_its_connection_after_a_timeout` were expected failures.
