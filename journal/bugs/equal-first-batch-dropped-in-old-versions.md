# Equal records are acknowledged and dropped if a client of Produce version 7 restarts its sequence after one batch

Open. Lost data. What is left of the review's K4.

**How it shows.** It needs franz-go held to version 7 or older, a purge after exactly one batch, and the same keys and values again. Only the simulator has shown it.

**Cause.** That batch differs from the first only in its timestamps, and so does KafkaJS's [retry](../retries.md#timestamps) of a first batch.

**Fix.** None yet. Refusing both would tell KafkaJS that a stored record has failed. Both may come on the same connection, after the success has been sent.

**Tests.** `an_old_client_that_restarts_its_sequence_after_one_batch_is_not_taken_to_retry` is expected to fail.
