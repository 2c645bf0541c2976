# A large batch was never delivered in a busy fetch session

Status: fixed, other

Fixed. A stall. The review's replication 4.

**How it showed.** A partition with a batch over `max.partition.fetch.bytes` stayed at offset 0 through 3,400 answers, while its neighbours advanced.

**Cause.** Only the first partition of an answer may exceed its limit. After each answer everything up to the last partition served went to the back of the queue, which left the order as it was.

**Fix.** Only the first partition of an answer goes to the back. It is the only one that is sure to be sent something, since a read from disk or the memory budget may still empty the others. So every partition comes first in its turn.

**Cost.** Where a consumer lags in more partitions than fit one answer, those at the back wait for more answers than before. Each gets the same share in the end.

**Tests.** `a_batch_over_the_partitions_limit_is_delivered_although_its_neighbours_are_busy`, which fails without the fix.

**Review.** Read only. An answer that is given at its timeout while no controller answers ignores the queue's order, which matters only if the consumer's `fetch.min.bytes` is never reached.
