# After a restart of the controllers, two running replicas can wait for a dead one until an operator removes it

Open. A stall. It is the price of [a fix for lost data](records-committed-on-two-branches.md), and the review of the simulator's sieges found that they excuse it.

**How it showed.** One controller of three and one broker died for good. A second controller and a second broker crashed, and the third broker was stopped. Those three came back.
Two replicas and a majority of the controllers reached each other, and not all holders had crashed, but the partition stayed offline.

**Cause.** Controllers that restart without hearing enough of the others may have been restored from a backup. The dead broker may then have committed records with the crashed one, after a release of the stopped one that no running node has recorded.
So the stopped replica is not trusted (`controller/src/rules/rivals.rs`). A partition also waits if all its running holders have restarted, the absent one may have gone on without them, and [the new leader has uncommitted batches](one-absent-holder-may-have-gone-on.md).
The simulator found a third case. One holder's disk is dead and another's emptied, and the last replica keeps running through the controllers' restart, and leads. Once it has been stopped and started too, it waits for `hawser remove-disk`.

**What was tried.** For the first case, the stopped replica was elected if the crashed one's log went no further. That ended the stall, and lost data: if the crashed broker's disks are restored together with the controllers,
as from snapshots of the machines, the nodes that are present see the same, and acknowledged a second record at an offset. So it was undone.
For the second, a skip was tried, and the model check showed that it loses records. `hawser status` names the broker, and the `hawser remove-broker` that ends the wait.
For the third, nothing was built. That the replica had kept running shows that the others did not go on, but that is forgotten with its process. The partition's state would have to record it until the next restart of the quorum.

**Tests.** `a_last_replica_that_has_led_since_a_restart_of_the_quorum_leads_again_after_its_own` is expected to fail, and `the_status_names_the_dead_disk_that_such_a_replica_waits_for` ends that wait.
`a_stopped_and_a_crashed_replica_go_on_without_a_dead_one_after_a_restart_of_the_quorum` is expected to fail. `restored_controllers_wait_for_an_absent_holder_whose_follower_was_restored_with_them` fails with that cure.
The sieges excuse an offline partition only if the active controller has not heard the besieged holder since the quorum's restart, and another replica has crashed, or has been released beside holders that have all restarted.

**Review.** The third case was only read, as were two changes of the simulator that came with it. Its check of the metadata now passes over fewer changes, so it is stricter.
An acknowledged creation or deletion is looked for later than before, but only while a disaster has left two histories, and the run fails if it is never found. The admin client asks for nothing more in that time, so those runs try fewer changes.
