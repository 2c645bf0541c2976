# aiokafka was refused for good if the leader changed right after a batch that was too large

Status: fixed, other

Fixed. Writes stopped. What was left of the review's clients 6.

**How it showed.** The producer skips the refused batch's sequence, and the new leader called all its batches out of order.

**Cause.** Only the leader that refused knows why the sequence was skipped. To any other it looks like a lost batch.

**Fix.** The new leader refuses the first such batch as out of order, and then treats it as it does one that was too large: the client may go on after it, once it has shown that it retries nothing older.
That holds up to Produce version 7, and not in a transaction. Writing the first refusal to the log was rejected, since Java splits a batch that is too large and uses its sequence after all.

**Cost.** One more send fails, and the application is told so.

**Tests.** `a_client_that_skips_a_sequence_goes_on_at_the_next_leader_after_one_more_failure` replaces the expected failure, which asked for no further failure at all. It fails without the fix. aiokafka itself was not run through this case.

**Review.** Read only. Nothing was found.
