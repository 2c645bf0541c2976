# After a billion archived producers, a broker's fullest partitions take no new ones

Open. A stop. What is left of [producers that filled memory](producers-fill-memory.md).

**How it showed.** In a story with a tiny `broker.producer_memory_bytes`, a partition refused new producers for good once it had archived a few hundred. With the default it takes a billion pairs of producer and partition on one broker.
Raising the setting, or deleting the topic, ends it.

**Cause.** Memory keeps four bytes for each archived producer, to tell which page has it. They count toward the budget, and nothing frees them.

**Fix.** None yet. The index must move to disk too, as a sorted file that storage merges.

**Cost.** None.

**Tests.** `a_partition_takes_new_producers_however_many_it_has_archived` is expected to fail.
