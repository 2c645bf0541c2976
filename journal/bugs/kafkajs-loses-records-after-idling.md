# A KafkaJS producer that came back from the archive lost and doubled records that had no key

Status: fixed, lost data

Found by a tester of the clients.

**How it showed.** With no fault, an idempotent KafkaJS producer idled until it had expired, and was archived with 9,000 others. Its next `send` of four records without keys succeeded, but the topic had `[0, 1, 1, 3]`. That happened to 5 of 6 producers.

**Cause.** The leader answered `NOT_LEADER_OR_FOLLOWER` while it read the producer's page. [KafkaJS's retries are unsafe](kafkajs-loses-records-after-an-abort.md).

**Fix.** A batch of KafkaJS waits for the page, up to its request's timeout. A batch that is pipelined behind it inherits a retriable error, as behind a search of the log. Other clients retry safely, and are answered as before.

**The first fix caused a bug.** Pipelined batches waited too, woke out of turn, and one was refused as out of order. Seeds 1224 and 1288 of the simulator found that in CI. Now only the first waits.

**Cost.** The batch is judged again every 10 ms while it waits.

**Tests.** `its_first_write_after_its_producer_was_archived_is_taken`, and `a_batch_that_is_pipelined_behind_that_one_does_not_wait_with_it`.

**Review.** The case that showed it now passes. kafka-python 2.2 under a client id of its own also sends version 7: four such producers came back from the same idling with 20 batches each, which were stored once and in order. No fault was tried during the wait. That was before the second fix.
After the second fix that case still passes. 32 producers that passed for KafkaJS came back from the archive again and again, with five pipelined batches and old retries, while leaders were killed and paused. None was refused for good or doubled.
