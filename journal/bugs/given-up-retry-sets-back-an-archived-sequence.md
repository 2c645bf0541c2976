# The retry of a given-up batch set an archived producer's sequence back, and its next retry was stored twice

Fixed. A wrong answer (P7). Found by a reader who had seen no reports.

**How it showed.** An unclean election gave up a producer's first batch, and the producer retried both that and its second. The producer was archived while the first retry
was uncommitted. The second batch, which had never been lost, was stored again.

**Cause.** [A given-up batch that is appended again](retry-of-given-up-batch-refused.md) leaves the sequence where it is only if the table still remembers that batch. Replicas archive at their own pace.
On one that had archived the producer, the batch began a new entry, with the sequence that follows it.

**Fix.** If the archived state has the new entry's latest batch at an offset that was given up, the leader goes by the archived sequence (`replication/log/producers.rs`).

**Cost.** In a partition with given-up offsets, a leader reads the archive for a producer that has come back and written fewer than five batches since. That costs the producer a retry.

**Not covered, by reading.** If a transaction marker follows such a batch, the producer's next batch of that epoch is refused as out of order. No retry crosses a marker, so none is stored twice.

**Test.** `nor_does_that_retry_set_back_the_sequence_of_a_producer_that_is_archived_meanwhile` failed before the fix.
