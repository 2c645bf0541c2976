# Far over the budget for producers, open transactions kept new producers out of a small table

Status: fixed, other

Fixed. A stop. Found by the reviewer of [the index on disk](archived-producers-fill-their-budget.md).

**How it showed.** With `broker.producer_memory_bytes` at one byte in every simulated run, 5 of 469 runs did not recover: new producers kept getting `NOT_ENOUGH_REPLICAS`.

**Cause.** A partition refused new producers for the size of its whole table, but producers with an open transaction cannot be archived. So a table could be too large for a new producer, and have too few idle ones to be halved.

**Fix.** Up to 256 open transactions in each table do not count. Beyond that, new producers wait until some have ended, since memory must stay bounded.

**Cost.** Up to 32 KiB more for each replica.

**Tests.** `open_transactions_do_not_shut_out_new_producers_while_memory_is_short`.

**Review.** Only read. With up to 256 open transactions, a table that refuses a new producer has enough others to be halved.
