# While the store was away, 16 waiting partitions starved a fetch's others

Status: fixed, other

**Found by.** A tester of tiering.

**How it showed.** A fetch without a session got nothing of an untiered topic in 30 s.

**Cause.** Each read from the store took its share of the size limit in advance.

**Fix.** Those shares count only against each other, and the response is cut to size.

**Cost.** A fetch of both tiers may read up to twice its limit.

**Tests.** `a_slow_store_serves_every_partition_within_the_limits_and_holds_up_nothing_else`.
