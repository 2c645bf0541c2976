# A second restore gave two producers one id

Status: fixed, wrong answer

Fixed. A tester's lead (P109) was that it hid committed records. It did not.

**Cause.** A restored producer's id was derived from its cluster. A topic that was restored within that cluster had an aborted transaction under this id, and the next restore gave the producer's later records the same one.

**Why nothing was hidden.** The promotion's abort ends every copied transaction before the producer can write. That marker does not bear the producer's id, so a consumer would go on hiding its records. But a fetch ends at such a marker (`Log::aborted_by`).

**Fix.** The id is derived from the topic's folder.

**Test.** `a_second_restore_gives_a_producer_another_id_than_the_first_did`. Without the fix its records are right, and its ids are equal.
