# Refused batches were remembered without limit

Status: fixed, other

Fixed. A crash. The review's replication 5 and shell 10.

**How it showed.** One producer sent batches to millions of partitions that do not exist, and the broker grew by gigabytes.

**Cause.** A connection kept an entry for each partition and producer that it was refused for, so that the batches behind a refused one get the same retriable error.

**Fix.** All connections share one table, which takes 262,144 entries a minute and about 60 MB at most. A connection whose entry finds no place gets a retriable error for every batch that is out of order, for a minute.

**Cost.** During such a flood, a producer that really is out of order learns it up to a minute later.

**Tests.** `a_flood_of_refusals_takes_bounded_memory_and_lets_no_pipelined_batch_fail` replaces the two scripts that were expected to fail, and fails without the bound. Both of the review's scripts now hold.

**Review.** Read only. Nothing was found.
