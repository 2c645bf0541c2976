# One broken link kept a coordinator loading

Status: fixed, other

Fixed. A stall. The review's replication 6.

**How it showed.** A broker that could not reach one other broker was restarted, and became the coordinator of its groups again. They could not commit for as long as the link stayed down.

**Cause.** A shard loads once every holder has adopted the epoch, and a follower counted as late only while a write waited for it.

**Fix.** The controller takes a follower out of the ISR when it and its leader [cannot reach each other](../broken-links.md), whether or not the partition is written. The leader then releases it, as it does any holder outside the ISR that delays a coordinator.

**Cost.** Idle partitions count as under-replicated too while the link is down.

**Tests.** `a_coordinator_loads_without_a_follower_that_it_cannot_reach`, seen to fail without the pings. The review's script was rerun, and holds.

**Review.** Read, and its story was run with the seeds 1 to 40. Nothing was found.
