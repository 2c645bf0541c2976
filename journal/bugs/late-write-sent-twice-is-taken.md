# An aborted transaction's write joined the next one if it arrived late twice on one connection

Status: fixed, wrong answer

Fixed, [one case](late-copies-far-apart-pass-for-a-repeat.md) only later. A wrong answer. What was left of the review's K11.

**How it showed.** In a story: a v1 producer sends a write twice on one connection without an answer, gives the connection up, aborts and begins again. Both copies then arrive, and the second was stored.

**Cause.** The leader refused the first copy, and took the second as proof that the client had read the refusal. That holds only for a client that closes a connection on which a request has timed out, which KafkaJS does not.

**Fix.** A connection that is 20 s old is closed, and not asked to repeat its records. On a younger one the refusal is held back for 50 ms, and a copy that comes within that time closes the connection.
So do offsets that are repeated within 50 ms.

**Cost.** After an abort or a change of leader, a v1 producer's first write takes a reconnection, or 50 ms more than before.

**Tests.** `a_late_write_is_kept_out_although_it_was_sent_twice_on_its_connection` was an expected failure. New: `a_connection_that_is_old_enough_to_have_timed_out_is_closed_and_not_asked_to_repeat`
and `late_offsets_are_kept_out_although_they_were_sent_twice_on_their_connection`. Each fails without its rule. The stock clients' transaction tests also passed with every such connection closed, whatever its age.

**Review.** Copies that arrive 200 ms apart still get in, which is now an expected failure. The story of late offsets now pipelines its two copies, and checks what was committed.
Another story waits 100 ms before it repeats its offsets. That is a stock client's back-off, and what the story asserts has not changed.
