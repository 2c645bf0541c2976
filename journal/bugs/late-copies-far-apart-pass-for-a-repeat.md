# An aborted transaction's write joins the next one if librdkafka is set to keep a connection after a timeout

Open for that setting, and fixed for every other client's records. A wrong answer, as in Kafka. What is left of [a late write that was sent twice](late-write-sent-twice-is-taken.md).

**How it showed.** In a story: a producer of transactions v1 sends a write twice on one connection without an answer, gives the connection up, aborts and begins again. The copies arrive 200 ms apart, and the second is stored.
The connection must be under 20 s old, so it takes a request timeout of a few seconds, and a client that keeps a connection after a timeout, as KafkaJS does.

**Cause.** On a young connection, the leader took a copy that came 50 ms after the refusal as proof that the client had read it. That holds only for a client that sends no copy while it waits.

**Fix.** The leader closes the connection, and asks for no repeat. There are two exceptions, for clients that closing would harm and that by default send no such copy.

- **librdkafka**, on a connection that is under 20 s old. It closes a connection on which a request has timed out, unless `socket.max.fails` has been changed from 1. If it has, and `socket.timeout.ms` is under 20 s too, the bug remains.
  Closing was tried, with librdkafka 2.16 and a loop that aborts one transaction and commits the next. A round took 0.7 s with the exception. Without it the fourth round took 1 s and the tenth 10 s, since librdkafka waits longer before each reconnection.
  That would stall every application that aborts often, for the sake of two settings that few change. Not tried: answering its aborts with an error that makes it take a new epoch.
- **Offsets from a client that gives no name.** KafkaJS repeats them when they are refused, but neither after a timeout nor on a new connection. An application may itself send the same offsets again after a timeout, and then abort.
  No broker can cure that for a client that never goes on to a new connection. To let it commit after an abort, the broker must take some copy on the old connection, say the third.
  Three copies that were sent before the abort can arrive with the same bytes at the same times, and the broker takes the third of those.

**Cost.** After an abort or a change of leader, other producers of transactions v1 reconnect where they used to repeat a write. librdkafka is known by its `client.software.name`,
so under a name that neither contains `rdkafka` nor begins with `confluent-kafka` it waits as above. A lower `reconnect.backoff.max.ms` shortens that.

**Tests.** `a_late_write_is_kept_out_although_its_two_copies_arrive_far_apart` was an expected failure.
`a_late_write_is_kept_out_although_librdkafka_was_set_to_keep_its_connection_after_a_timeout` is one now. The stories of a repeat on one connection now give librdkafka's name, and so does one in three of the simulator's transactional producers.
