# The retry of a given-up batch set an archived producer's sequence back, and its next retry was stored twice

Status: fixed, wrong answer

Fixed. A wrong answer (P7). Found by a reader who had seen no reports.

**How it showed.** An unclean election gave up a producer's first batch, and the producer retried both that and its second. The producer was archived while the first retry
was uncommitted. The second batch, which had never been lost, was stored again.

**Cause.** [A given-up batch that is appended again](retry-of-given-up-batch-refused.md) leaves the sequence where it is only if the table still remembers that batch. Replicas archive at their own pace.
On one that had archived the producer, the batch began a new entry, with the sequence that follows it.

**Fix.** If the archived state has the new entry's latest batch at an offset that was given up, the leader goes by the archived sequence (`replication/log/producers.rs`).

**Cost.** In a partition with given-up offsets, a leader reads the archive for a producer that has come back and written fewer than five batches since. That costs the producer a retry.

**Test.** `nor_does_that_retry_set_back_the_sequence_of_a_producer_that_is_archived_meanwhile` failed before the fix.

**Review.** A marker behind such a batch would leave the sequence set back, but a producer with an open transaction is never archived:
`a_producer_in_a_transaction_is_not_archived_so_its_sequence_outlasts_that_retry`. That leaves only a client that writes outside transactions under a transactional producer's id, which was not tried.
A second retry of the batch, behind the producer's next one, [was refused](second-retry-of-a-given-up-batch-refused.md), which is fixed.
