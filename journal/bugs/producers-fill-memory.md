# One client filled every broker's memory with producers

Status: fixed, other

Fixed. A crash. The review's K26 and R18.

**How it showed.** One connection wrote a small record to each of 500 partitions under each of 10,000 producer ids, and each broker grew by 130 bytes for each pair, for a day.
With millions of producers in one partition, expiring, saving or loading them was one step of seconds.

**Cause.** The limit counted new producer ids, and not pairs of producer and partition.

**Fix.** Over `broker.producer_memory_bytes`, the replica with the most producers [archives](../retries.md#idle-producers) the half that has been silent longest. So does any replica with more than 262,144, which bounds those steps.
An eighth over the budget, leaders refuse new producers retriably, except in partitions that have few. Nothing is forgotten, and a producer that is in memory goes on.
That budget must be large enough for a fleet, so each connection also has a share: 200,000 new pairs at once, and then 1,000 a second. A batch beyond that gets a retriable error after half a second.

**Cost.** A proxy that writes for thousands of producers on one connection may be slowed while they are new. An archived producer's next write gets one retriable error. The default of 4 GiB holds 33 million pairs, since 60,000 producers that write to all of a broker's 400 replicas make 24 million.
Below feature level 3 nothing can be archived, so new producers wait until old ones have expired.

**Tests.** `a_flood_of_producers_stays_within_its_budget_and_none_is_forgotten` replaces the script that was expected to fail, and fails if idle producers are not archived. `a_budget_for_producers_that_is_far_too_small_shuts_none_out`.
`a_connection_that_keeps_adding_producers_is_slowed_down_and_no_other_is` fails without the share. With default settings the review's script now leaves the brokers at 107 to 144 MiB.

**Review.** The review's script still broke, since one connection could take the whole budget, so the share was added. A client that opens a connection for every few hundred producers looks like a fleet behind one address,
and is bound only by the budget. A smaller budget would not do: a fleet's producers would be archived between any two writes. One [stop was left](archived-producers-fill-their-budget.md), which is fixed.

A second review tried the share. It found no fault in `the_batches_behind_a_slowed_one_are_retried_and_stored_once_and_in_order`, nor in 200 seeds with a share of one pair.
By arithmetic, `hawser-bench crowd` stays within it, with 125,000 pairs on a connection. So does a fleet that restarts, since each connection has its own.
A proxy that puts millions of pairs on one connection needs more connections: the share cannot be configured, and each refusal holds up that connection's other answers too.
