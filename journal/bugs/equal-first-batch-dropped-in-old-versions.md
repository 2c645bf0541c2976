# Equal records are acknowledged and dropped if a client of Produce version 7 restarts its sequence after one batch

Status: fixed, lost data

Kafka has it. It was what the review's K4 had left, and was long held to have no cure.

**How it showed.** It needed franz-go held to version 7 or older, a purge after exactly one batch, and the same keys and values again. The stock client showed it.

**Cause.** That batch differs from the first only in its timestamps, and so does KafkaJS's [retry](../retries.md#timestamps) of a first batch. Both were taken for a retry.
Neither the connection nor the time between the two tells them apart, and both clients give no name in that version.

**Fix.** One field differs: KafkaJS writes 0 for a batch's leader epoch, and franz-go -1. Timestamps at sequence 0 now count unless the version is 7 or older and that field is 0.
franz-go is refused, takes a new epoch, and its record is stored.

**Cost.** Another client that writes -1 and dates a retry of its first batch anew would get a final error for a stored record. We know of none. We had rejected this fix for that reason, but a refusal is shown and a false acknowledgement is not.
A client that writes 0, stays at version 7 and restarts its sequence in the same epoch would still lose the record. We know of none either.

**Tests.** `an_old_client_that_restarts_its_sequence_after_one_batch_is_not_taken_to_retry`, and `a_first_batch_that_an_old_client_stamps_anew_is_still_a_retry` for KafkaJS.
