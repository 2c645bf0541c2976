# Partitions stayed short beside a crashing broker, a lagging disk or a broken link

Status: fixed, other

Found by a tester of repairs, and a tester of limits.

**How it showed.** A broker that died a second after each start was never replaced. Nor, in 8 runs of 10, was a disk that had left the ISRs before it could be marked. Moved partitions of the internal topics never gained their replicas.

**Cause.** Repair began from unfit disks, and a disk's grace began again after one good pass. Growth skipped whatever an operator had ever moved.

**Fix.** A disk's outages add up until it has worked for a minute. Each replica that is out of sync on a healthy disk has a clock too. Growth ignores pins.
The first version spared every replica that an operator had asked for, and a second tester kept a partition short with a move to a broker that was cut off. Such a replica now has the repair grace.

**Cost.** Two long outages within a minute of each other count as one. A new active controller still starts all clocks again.

**Tests.** `a_broker_that_keeps_crashing_is_replaced_although_each_copy_outlasts_its_outages`, `a_replica_that_never_catches_up_is_replaced_and_its_disk_is_not_filled_again`, `a_replica_that_cannot_reach_its_leader_is_replaced_after_the_grace`, `a_requested_replica_that_is_never_filled_keeps_no_partition_short`, `lag_that_many_brokers_share_starts_no_copies`, `a_partition_that_was_moved_gains_its_replicas_like_the_others`.
