# Links that were all too narrow emptied the ISRs

Status: fixed, other

Found by the tester of stress, on `ea781db6`. With a quarter of the bandwidth that replication needed, 46 of 60 partitions were under min ISR, and leaders went round in circles.

**Cause.** The followers' clock slowed only for slow disks, so each leader found all its followers late, and handed over.

**Fix.** [Slow round trips slow that clock too](../slow-replicas.md), at feature level 6. A sudden step to a long delay can still cost one round of hand-overs.

**Test.** `links_that_are_all_too_narrow_for_the_load_remove_nobody`.
