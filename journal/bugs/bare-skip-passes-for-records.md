# `hawser status` says that a replica with nothing but its skip keeps acknowledged records, if two branches of the metadata had both skipped

Status: fixed, wrong answer

Fixed. A wrong answer that loses nothing. Found by a tester of [the fix that keeps every branch's skips](salvage-forgets-a-skip.md).

**How it shows.** A late holder has skipped on the lost branch, and the others have skipped less far under the restored controllers, and written nothing. An unclean election chooses the late holder.
The others' old replicas are then kept, and the status says that the leader lacks their acknowledged records. The cluster counts as degraded.

**Cause.** Their high watermark, at the end of their own skip, lies amid the late holder's skip (`Partition::has_skipped_commit`).

**Fix.** A partition for which no running process can vouch [now waits for every holder](../one-restart-rule.md), and nothing skips offsets unasked. The status lists only batches with records that a replica has copied aside.

**Tests.** `no_replica_is_said_to_keep_records_after_a_late_holder_had_skipped`.
