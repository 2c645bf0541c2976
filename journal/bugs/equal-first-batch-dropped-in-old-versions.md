# Equal records are acknowledged and dropped if a client of Produce version 7 restarts its sequence after one batch

Status: not fixed

A client's fault that Kafka shares. Lost data. What is left of the review's K4. No fix is left to try.

**How it shows.** It needs franz-go held to version 7 or older, a purge after exactly one batch, and the same keys and values again. Only the simulator has shown it.

**Cause.** That batch differs from the first only in its timestamps, and so does KafkaJS's [retry](../retries.md#timestamps) of a first batch.

**Fix.** None is possible, since the two are the same request: the same version, producer, epoch, sequence and records, with later timestamps. The connection does not tell them apart. KafkaJS retries on the
same connection after the success has been sent, when its request has timed out or another partition in it has failed, and franz-go may reconnect before its new batch. Nor does the time between them, which the network and the application choose.
So any answer is wrong for one: a refusal tells KafkaJS that a stored record has failed, and its application then doubles it.

What does differ only names the library: the client id, and the leader epoch that it writes into a batch. Going by the name [was the original bug](equal-records-dropped-after-purge.md), and going by that field
would refuse the retries of any other client that reads its clock again. Unless it is held back, franz-go sends a later version, and is safe.

**Tests.** `an_old_client_that_restarts_its_sequence_after_one_batch_is_not_taken_to_retry` is expected to fail.
