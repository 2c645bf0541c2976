# An aborted transaction's write joins the next one if it arrives late twice on one connection

Open. A wrong answer. What is left of the review's K11, named by the author of its fix.

**How it showed.** In a story: a v1 producer sends a write twice on one connection without an answer, gives the connection up, aborts and begins again. Both copies then arrive, and the second is stored.

**Cause.** The leader refuses the first copy, and takes the second as proof that the client has read the refusal. That holds only for a client that closes a connection on which a request has timed out.

**Fix.** None yet. Nothing in a repeat shows that the refusal was read. Closing the connection would be safe, but would cost librdkafka up to 10 s after each abort ([the design](../late-requests.md#options)).

**Cost.** None.

**Tests.** `a_late_write_is_kept_out_although_it_was_sent_twice_on_its_connection` is expected to fail.
