# An aborted transaction's write joins the next one if two late copies of it arrive far apart

Open. A wrong answer, as in Kafka. What is left of [a late write that was sent twice](late-write-sent-twice-is-taken.md).

**How it showed.** In a story: a producer of transactions v1 sends a write twice on one connection without an answer, gives the connection up, aborts and begins again. The copies arrive 200 ms apart, and the second is stored.
The connection must be under 20 s old, so it takes a request timeout of a few seconds, and a client that keeps a connection after a timeout, as KafkaJS does. Offsets can do the same on a connection of any age, but no stock client repeats them so.

**Cause.** On a young connection, the leader takes a copy that comes 50 ms after the refusal as proof that the client has read it. That is a guess. See [the design](../late-requests.md#what-is-left).

**Fix.** None yet. Closing every such connection is safe, and the stock clients' tests passed with it. But librdkafka then waits up to 10 s after each abort, and KafkaJS does not repeat its offsets on a new connection.
Not tried: asking only librdkafka to repeat its records, and closing the others' connections. Holding the refusal of offsets back was tried, and is worse: a pipelined copy waits behind it, and then passes for a repeat.

**Cost.** None.

**Tests.** `a_late_write_is_kept_out_although_its_two_copies_arrive_far_apart` is expected to fail.
