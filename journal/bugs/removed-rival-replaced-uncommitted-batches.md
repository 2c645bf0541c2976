# Restored controllers commit batches that an absent or removed holder had replaced

Status: fixed, lost data

Fixed. A wrong answer. What is left of [the removal of an absent holder](removed-rival-leaves-no-skip.md). Two fixes have failed. One is left to try, and would cost every write. Found by a developer or a reviewer; which of them was not recorded.

**How it shows.** A leader stops with an uncommitted batch, and the controllers are backed up. Its successor acknowledges another record at that offset. The controllers are restored, and the operator removes
the absent successor, or its disks are lost. The former leader is elected and commits its batch, so consumers read a second record at that offset.
No removal is needed if the backup shows too few absent brokers to have committed anything, since the election then does not wait. That is so if [min ISR was lowered](absent-holder-went-on-with-less-than-the-backup-requires.md),
or if [an added broker left no trace](added-broker-leaves-no-trace.md). To wait there too would make a plain restart with one dead broker need an operator.

If the successor returns, `hawser elect-unclean` [warns of the replaced batches](salvage-forgets-a-skip.md) only while the partition is offline and replicas of both branches run. Otherwise it names just the skipped offsets.

**Cause.** A skip begins at the end of the new leader's log. That cannot tell whether its last batches were replaced or acknowledged, and only the lost disks knew.

**Fix.** A partition for which no running process can vouch [now waits for every holder](../one-restart-rule.md), and nothing skips offsets unasked. An operator who goes on without that holder, although the controllers were restored, accepts this loss, and `hawser resume --restored` names the offset from which records may differ. No election can do better: after a plain blackout the last replica also has batches that it does not know to be committed, and those were acknowledged. Only a second round of replication for every write would tell them apart.

**Tests.** `restored_controllers_commit_no_batch_that_an_absent_holder_had_replaced`, `nor_one_that_an_absent_holder_had_replaced_after_min_isr_was_lowered`.
