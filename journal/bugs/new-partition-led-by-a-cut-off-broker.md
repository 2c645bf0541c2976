# A new partition was led by a broker that reached no follower, and took no writes

Status: fixed, other

Fixed. A stall. The simulator's sieges found it.

**How it showed.** A broker had lost its links to the others. A new partition that had it first in its list stayed under min ISR for as long as the links were down, although the other two replicas reached each other.

**Cause.** The controller chose the leader before it gave the partition its min ISR. With a min ISR of one, no leader counts as cut off. Nothing made it look again.

**Fix.** The min ISR is set first. That also holds when `min.insync.replicas` is raised.

**Cost.** None.

**Tests.** `a_new_partition_is_not_led_by_a_broker_that_is_cut_off` was seen to fail.

**Review.** Read only. Nothing was found.
