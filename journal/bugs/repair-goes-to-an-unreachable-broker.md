# A repair went to a broker that no other reached, and stayed there

Status: fixed, other

Fixed. A stall. Found by the tester of the core, on `f8a60b92`.

**How it showed.** One broker reached the controllers but no broker, and another died. Half of the repairs copied nothing, beside a healthy spare.

**Cause.** Placement never asked which links are broken, and a target was given up only for its disk's health.

**Fix.** The controller chooses no broker that is known to reach none of the partition's in-sync replicas. It gives up a target of its own choosing that has been so for 30 s.
Brokers ping only those that they work with, so the first such move is still made.

**Test.** `repairs_avoid_a_broker_that_no_other_reaches`.
