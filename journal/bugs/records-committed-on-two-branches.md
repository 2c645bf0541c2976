# Under restored controllers, replicas that had been released lead, and use offsets again

Open. Lost data. Found by a reviewer of the fix for [lost controllers' disks](lost-controller-disks.md).

**How it showed.** A partition had four replicas and a minimum of two. Two of its brokers were stopped, the controllers were backed up, and the other two acknowledged
a record. After a blackout all the controllers were restored, and started with the two stopped brokers. Those acknowledged another record at the same offset.

**Cause.** The release of the stopped replicas was in no disk that was present, so they still counted as holders. Clients' changes to the metadata wait for half of the brokers, but elections and writes do not.
It takes a restored majority of the controllers, and as many replicas as the minimum on brokers that have been away since the backup. Three replicas with a minimum of two cannot commit on both branches.

**Fix.** None yet. Nobody who is present can tell this from an ordinary blackout. After a restart of the quorum, a partition could wait until too few of its holders are unheard to have committed
anything by themselves. Until then: after restoring controllers, start all the brokers before them.

**Cost.** None.

**Tests.** `restored_controllers_do_not_let_replicas_that_were_released_use_offsets_again` is expected to fail.
`what_two_brokers_commit_under_restored_controllers_outlives_the_third_ones_later_metadata` shows that records survive if only one branch has any.
