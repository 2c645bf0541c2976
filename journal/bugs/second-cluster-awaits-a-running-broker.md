# A second cluster told the operator to start a broker that was running

Status: fixed, other

Fixed. A stall, with wrong advice (P37). The simulator found it as seed 1000000770000672.

**Cause.** A broker whose disks would not open joined a second cluster. After a blackout they opened, with the first cluster's metadata. The controllers took no such broker for a witness, so they waited for it.

**Fix.** A broker that joined without a disk has reported once it speaks, whatever history it shows. The status then names the two histories.

**Test.** `a_second_cluster_that_restarts_does_not_wait_for_a_running_broker_of_the_first`.
