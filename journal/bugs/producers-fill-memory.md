# One client filled every broker's memory with producers

Fixed. A crash. The review's K26 and R18.

**How it showed.** One connection wrote a small record to each of 500 partitions under each of 10,000 producer ids, and each broker grew by 130 bytes for each pair, for a day.
With millions of producers in one partition, expiring, saving or loading them was one step of seconds.

**Cause.** The limit counted new producer ids, and not pairs of producer and partition.

**Fix.** Over `broker.producer_memory_bytes`, the replica with the most producers [archives](../retries.md#idle-producers) the half that has been silent longest. So does any replica with more than 262,144, which bounds those steps.
An eighth over the budget, leaders refuse new producers retriably, except in partitions that have few. Nothing is forgotten, and a producer that is in memory goes on.

**Cost.** An archived producer's next write gets one retriable error. The default of 4 GiB holds 33 million pairs, since 60,000 producers that write to all of a broker's 400 replicas make 24 million.
Below feature level 3 nothing can be archived, so new producers wait until old ones have expired.

**Tests.** `a_flood_of_producers_stays_within_its_budget_and_none_is_forgotten` replaces the script that was expected to fail, and fails if idle producers are not archived. `a_budget_for_producers_that_is_far_too_small_shuts_none_out`.
The review's script kills a broker that grows by 250 MiB, which is less than the default budget, so it needs a larger `MOST_MIB`. With a budget of 64 MiB, the three brokers stayed between 210 and 350 MiB in all for the whole run.
