# New records were acknowledged and dropped after a client restarted its sequence

Status: fixed, lost data

Fixed. Lost data. The review's K4.

**How it showed.** franz-go, under its application's own name, was told that 200 equal records were stored. The log had 100.

**Cause.** Timestamps counted at sequence 0 only for a client that called itself `kgo`.

**Fix.** The name is not looked at. Other timestamps at sequence 0 make another batch, except for a producer's only batch in Produce version 7 or older. See [the design](../retries.md#timestamps).

**Cost.** A hand-written client that stamps the retry of its first batch anew, in version 8 or later, gets `OUT_OF_ORDER_SEQUENCE_NUMBER`. Our load generator was one, and was changed. franz-go that is held to version 7, and purges after exactly one batch, still cannot be told from KafkaJS.

**Tests.** `equal_records_at_a_restarted_sequence_are_not_taken_for_a_retry`, which fails if timestamps are not counted, and `a_first_batch_that_an_old_client_stamps_anew_is_still_a_retry`.

**Review.** sarama 1.62, which sends version 8 and later, was read: it resends a batch with the timestamps that it had. The case of version 7 is [open](equal-first-batch-dropped-in-old-versions.md), and has a test.
