# After a billion archived producers, a broker's fullest partitions took no new ones

Status: fixed, other

Fixed. A stop. What was left of [producers that filled memory](producers-fill-memory.md). Found by a developer or a reviewer; which of them was not recorded.

**How it showed.** In a story with a tiny `broker.producer_memory_bytes`, a partition refused new producers for good once it had archived a few hundred. With the default it took a billion pairs of producer and partition on one broker.

**Cause.** Memory kept four bytes for each archived producer, to tell which page has it. They counted toward the budget, and nothing freed them.

**Fix.** A broker that is over its budget, with a quarter of it in such hashes, moves the oldest million of its largest archive to *index pages*. Those are pages of the archive like any other, so they are copied and mended alike.
A partition refuses new producers only for the size of its table, which halving reduces unless [it is full of open transactions](open-transactions-shut-out-new-producers.md).

Keeping only the range of each page's ids would need no reads, but ids are random. Forgetting the oldest pages would let a retry of a first batch be stored twice.

**Cost.** In a partition whose hashes have moved, each new producer gets at least one retriable error, and costs a read of 64 KiB for each move so far. Moves are never merged, so a new producer's first write gets slower as they add up.
With 400 replicas on a broker, each has about one move for every 270 to 400 million pairs. A broker with one busy partition has one for every million, once it is over its budget. Neither was measured. Raising the setting puts off further moves.
The index takes 8 more bytes in each of a page's two files for each producer, and the saved producer state has a new field at feature level 3. Memory still keeps about 60 bytes for each page, outside the budget.

**Tests.** `a_partition_takes_new_producers_however_many_it_has_archived` was expected to fail, and passes with more producers. `an_index_on_disk_serves_a_new_replica_after_a_blackout`, `an_index_on_disk_that_the_leader_has_lost_is_mended`,
`the_index_lists_every_page_of_a_producer_newest_first` and `without_its_index_pages_every_page_of_a_run_is_read`.

**Review.** One simulated run in twelve now has a budget of one byte, so that hashes move to disk in some. With that budget in every run, nothing was lost or doubled, but it showed that [a marker could wait for ever](marker-starves-for-the-index-on-disk.md), and [an older stop](open-transactions-shut-out-new-producers.md). Both are fixed.
On real brokers with an index of 32,000 producers, new idempotent and transactional producers of Java and librdkafka stored each record once and in order, before and after the leader was killed. Retries of archived producers got their first offsets.
Logins and the overflow of the cache of lookups were only read. If a partition's only replica loses an index page and also a page of its run, the new producers whose hashes belong in that index page get `UNKNOWN_PRODUCER_ID` until they take a new epoch, as those in the lost page do. That too was only read.
