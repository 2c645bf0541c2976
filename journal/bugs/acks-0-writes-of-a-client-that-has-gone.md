# Writes with `acks=0` were dropped if their client exited

Status: fixed, lost data

Found by a tester of the clients.

**How it showed.** A program flushed and exited while a follower paused, and 32 of 200 records were stored. Under a quota it was 8 of 12. Kafka stores all.

**Cause.** Requests that waited to be read were given up 500 ms after their connection had closed.

**Fix.** A write with `acks=0` goes on waiting.

**Test.** `writes_that_expect_no_answer_are_read_long_after_their_client_has_gone`.
