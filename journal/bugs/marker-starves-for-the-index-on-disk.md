# A transaction stayed open while its partition kept archiving producers, if hashes had moved to disk

Status: fixed, other

Fixed. A stop. Caused by [a fix](archived-producers-fill-their-budget.md) that was never released, and found by its reviewer.

**How it showed.** With `broker.producer_memory_bytes` at one byte in every simulated run, a transactional producer could not finish in 5 of 414 runs.

**Cause.** A producer's first marker waits until the index has been read for it, and the coordinator then sends it again. Each halving of the table dropped what had been read for every producer in the table. If halvings came faster than the marker's retries, it never landed.

**Fix.** What has been read for a producer is dropped when that producer is archived, which one with an open transaction never is.

**Cost.** In a partition with an index on disk, a producer in the table may take about 50 more bytes, outside the budget, up to the cache's bound of 131,072 lookups.

**Tests.** `a_marker_that_waits_for_the_index_on_disk_lands_although_its_table_keeps_being_halved`.

**Review.** Only read. A listing that is kept cannot go out of date, since every change of the index drops them all.
