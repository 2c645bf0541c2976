# The retry of a batch that an unclean election had given up was refused

Status: fixed, lost data

Fixed. Lost data. Part of the review's K9.

**How it showed.** The producer still had the only copy of a batch, and got `OUT_OF_ORDER_SEQUENCE_NUMBER` for it.

**Cause.** Its sequence counted as used, and its offset could not be given.

**Fix.** It is appended again, and takes its own place among the producer's last five. The producer's next sequence does not change.

**Cost.** It comes after the batches that followed it. This needs level 3, since older builds would set the sequence back.

**Tests.** `the_retry_of_a_batch_that_was_given_up_is_stored_anew_and_once`. It replaces a test that demanded the refusal, and that passed before.

**Review.** Read only.
