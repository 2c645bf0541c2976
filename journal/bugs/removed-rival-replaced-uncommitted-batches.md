# Restored controllers commit batches that an absent or removed holder had replaced

Open. A wrong answer. What is left of [the removal of an absent holder](removed-rival-leaves-no-skip.md). Two fixes have failed. One is left to try, and would cost every write. Found by a developer or a reviewer; which of them was not recorded.

**How it shows.** A leader stops with an uncommitted batch, and the controllers are backed up. Its successor acknowledges another record at that offset. The controllers are restored, and the operator removes
the absent successor, or its disks are lost. The former leader is elected and commits its batch, so consumers read a second record at that offset.
No removal is needed if the backup shows too few absent brokers to have committed anything, since the election then does not wait. That is so if [min ISR was lowered](absent-holder-went-on-with-less-than-the-backup-requires.md),
or if [an added broker left no trace](added-broker-leaves-no-trace.md). To wait there too would make a plain restart with one dead broker need an operator.

If the successor returns, `hawser elect-unclean` [warns of the replaced batches](salvage-forgets-a-skip.md) only while the partition is offline and replicas of both branches run. Otherwise it names just the skipped offsets.

**Cause.** A skip begins at the end of the new leader's log. That cannot tell whether its last batches were replaced or acknowledged, and only the lost disks knew.

**The nodes that are left cannot cure it.** A disk hears of a commit after the producer does. So after an ordinary blackout under load, the last replica also has batches that it does not know to be committed, and those were acknowledged.
It and the controllers can hold the same bytes in both cases. To drop the batches, or to move them behind the skip, loses or doubles acknowledged records in the ordinary case. To keep them is wrong in this one.

**What was tried.** A build in which such a replica is elected only by `hawser elect-unclean` gave no wrong answer unasked. But a lone survivor of a plain blackout then stayed offline, also after `hawser remove-broker`,
and five stories failed, among them `a_lone_survivor_leads_unaided_and_uses_no_offset_that_it_may_have_lost`. The unclean election would have committed the same batch.

A second build skipped offsets at every change of leader while a holder was away, so that no successor would use the offsets of its predecessor's batches. Such a partition first lost its leader, and waited for the successor's report.
The successor then acknowledged its record at offset 5,000,000,000, and a consumer read past offset 0. With a backup from after the failover, the removal of the successor was refused, as that had the only complete replica.
But with one from before, the former leader was elected with its batch at offset 0, where that consumer had been shown that there is none. It began a skip behind it, in the successor's leader epoch, and the simulator stopped the story there.
So that build gives another wrong answer for this one. It also adds a round of reports to every failover, and 27 of the 523 stories that were run failed with it. Why each did was not examined.

**The cure that is left to try.** It has not been built. A write could be acknowledged only once every holder has fsynced that it is committed, which is a second round of replication for every write.

**What limits the harm.** Every controller must have been restored, and every disk that has seen later metadata must be absent or gone.

**Tests.** `restored_controllers_commit_no_batch_that_a_removed_holder_had_replaced` and `nor_one_that_an_absent_holder_had_replaced_after_min_isr_was_lowered` are expected to fail. `a_removal_keeps_an_acknowledged_batch_that_the_last_replica_does_not_know_to_be_committed` is the ordinary case.

**Review.** The argument shows that no rule of the election can cure it with what is recorded today. It does not show that no fix is possible: the two cures on the other side are left to try, and only their cost speaks against them. The first has been tried since.
