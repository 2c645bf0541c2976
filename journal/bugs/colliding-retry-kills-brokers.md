# Two batches with one fingerprint crashed every broker

Status: fixed, other

Fixed. A crash. The review's replication 1.

**How it showed.** A batch of one record and a batch of two, with the same stamp and fingerprint, made each leader panic in turn.

**Cause.** The second was taken for a retry, and waited for its own last offset, which the log did not have.

**Fix.** A retry waits for the original's first offset. A match counts only if the retry's records fit below the producer's next sequence and the log's end. From level 3 on, collisions cannot be made at all.

**Cost.** None.

**Tests.** `a_longer_batch_with_the_same_fingerprint_is_no_duplicate`, which fails with the check of the length taken out.

**Review.** Read only.
