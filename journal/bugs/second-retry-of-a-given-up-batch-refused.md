# The second retry of a given-up batch was refused, although the first had stored it

Status: fixed, wrong answer

Fixed. A wrong answer. Found by the reviewer of [the fix for an archived producer's sequence](given-up-retry-sets-back-an-archived-sequence.md).

**How it showed.** A producer was archived while its retry of a given-up batch was uncommitted. It wrote its next batch, and retried both.
The first got `OUT_OF_ORDER_SEQUENCE_NUMBER`, although it was in the log.

**Cause.** The next batch's sequence did not follow the retry's, so the table forgot the retry. The archive knew the batch only at the offset that was given up.

**Fix.** Unless such a batch may be appended again, the leader searches the log for it, as for any retry that it no longer remembers (`broker/requests/produce/decision.rs`).

**Cost.** That search, before a refusal.

**Test.** `nor_is_it_refused_if_it_is_repeated_behind_that_producers_next_batch` failed before the fix.

**Review.** Read only. The search can only answer with a copy at an offset that was not given up, or refuse as before, so it stores nothing twice.
