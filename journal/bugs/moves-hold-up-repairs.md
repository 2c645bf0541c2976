# Drains, reassignments and throttles held up repairs, some for good

Status: fixed, other

Found by a tester of repairs, and a tester of the core.

**How it showed.** With one broker of five being drained and another dead, 3,400 of 8,000 partitions stayed on two copies. A throttled reassignment kept its own partition, and others, on two copies for as long as it took.

**Cause.** A move that had copied everything, but waited for a dead replica, kept the slots that the repair of that replica needed. Slots and throttles went by who had asked for a move.

**Fix.** A move holds slots only for replicas that it can fill now, and only against moves that are no more urgent. Urgency and throttles go by the copies in sync.

**Cost.** A disk may take up to four times `controller.moves_per_disk` for a while, one share for each urgency. A throttle is lifted even while a broker only restarts.

**Tests.** `a_drain_and_a_dead_broker_do_not_wait_for_each_others_slots`, `moves_of_whole_partitions_keep_no_repair_waiting`, `a_partition_that_is_short_of_a_copy_is_not_throttled`.
