# After a restart of the controllers, two running replicas can wait for a dead one until an operator removes it

Status: fixed, other

Fixed. A stall. It is the price of [a fix for lost data](records-committed-on-two-branches.md), and the review of the simulator's sieges found that they excuse it.

**How it showed.** One controller of three and one broker died for good. A second controller and a second broker crashed, and the third broker was stopped. Those three came back.
Two replicas and a majority of the controllers reached each other, and not all holders had crashed, but the partition stayed offline.

**Cause.** Controllers that restart without hearing enough of the others may have been restored from a backup. The dead broker may then have committed records with the crashed one, after a release of the stopped one that no running node has recorded.
So the stopped replica is not trusted. A partition also waits if all its running holders have restarted, the absent one may have gone on without them, and [the new leader has uncommitted batches](one-absent-holder-may-have-gone-on.md).
The simulator found a third case. One holder's disk is dead and another's emptied, and the last replica keeps running through the controllers' restart, and leads. Once it has been stopped and started too, it waits for `hawser remove-disk`.

**Fix.** The first two cases are [the wait for every holder](../one-restart-rule.md), which `hawser resume --without` ends with no removal and no skip. The third is gone: a clean shutdown is believed if its disk has seen the controllers' latest restart. Electing the stopped replica unasked was tried, and lost data when the crashed broker was restored with the controllers.

**Tests.** `a_stopped_and_a_crashed_replica_resume_without_a_dead_one_after_a_restart_of_the_quorum`, `a_last_replica_that_has_led_since_a_restart_of_the_quorum_leads_again_after_its_own`.
