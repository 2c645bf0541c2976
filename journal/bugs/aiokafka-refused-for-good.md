# aiokafka was refused for good after a batch that was too large

Status: fixed, other

Fixed. Writes stop. The review's clients 6.

**How it showed.** A producer's first record was refused for its size, and none of its next 15 was stored.

**Cause.** aiokafka does not use a refused batch's sequence again, and the leader insisted on it.

**Fix.** The batch right after one that its topic refused gets one retriable error, and is appended if the client sends it again before anything older.

**Cost.** One retry. Only the leader that refused knows of it, so a change of leader in between still stops that producer in the partition.

**Tests.** `a_client_that_skips_the_sequence_of_a_batch_that_was_too_large_goes_on`, which fails with the rule taken out, and `a_batch_in_flight_does_not_overtake_the_pieces_of_one_that_was_too_large`.

**Review.** Read only.
