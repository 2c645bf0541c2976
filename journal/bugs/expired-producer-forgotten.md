# After a producer's expiry its retry was stored twice, and its fenced epoch wrote

Status: fixed, wrong answer

Fixed, for idempotent producers at level 3. A wrong answer. The review's K12, with parts of R14 and R15.

**How it showed.** librdkafka lost an answer and was out of reach until it had expired. Its record was then in the log twice. After 17,000 expiries, a write
from a fenced epoch was stored.

**Cause.** Expiry dropped a producer's last five batches, and beyond 16,384 producers its epoch and sequence too. What could not be checked was appended.

**Fix.** Expired idempotent producers are [archived on disk](../retries.md#expired-producers), whole and without limit. No batch is appended below a known
sequence, and a producer that may have been dropped is refused unless it begins at 0.

**Cost.** New formats at level 3. Each expired producer takes about 100 bytes of disk and 4 of memory in each replica, until the topic is deleted, and is
sent to each new replica. One that comes back gets a retriable error first.

**Left.** Transactional producers, and all below level 3, stay in memory. So R14's limit is now 147,456 transactional producers in one partition, and is not gone.
A producer id still counts only 1,023 re-creations of topics (R15).

**Tests.** `a_retry_after_its_producers_expiry_gets_its_offset` and `expired_producers_leave_memory_and_are_remembered_by_a_new_replica_after_a_blackout` fail with the planted bug
`forget-an-expired-producer`, which the simulator's random runs find too. `either_file_of_a_page_may_be_lost_and_the_scrub_repairs_it` covers the files.

**Review.** With one file of every page deleted, the producers are remembered. With both deleted, [a first batch was stored twice](lost-page-doubles-a-first-batch.md).
