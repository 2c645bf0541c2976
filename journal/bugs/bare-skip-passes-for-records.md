# `hawser status` says that a replica with nothing but its skip keeps acknowledged records, if two branches of the metadata had both skipped

Open. A wrong answer that loses nothing. Found by a tester of [the fix that keeps every branch's skips](salvage-forgets-a-skip.md).

**How it shows.** A late holder has skipped on the lost branch, and the others have skipped less far under the restored controllers, and written nothing. An unclean election chooses the late holder.
The others' old replicas are then kept, and the status says that the leader lacks their acknowledged records. The cluster counts as degraded.

**Cause.** Their high watermark, at the end of their own skip, lies amid the late holder's skip (`Partition::has_skipped_commit`).

**Why it is open.** Judging such a replica as it was before its skip would delete it. But a skip [commits the batches before it](uncommitted-batches-outweigh-a-skip.md), and the metadata does not show that the leader has the same ones.
So that would trade a false alarm for a possible loss, and was not built. Comparing the dropped replica's epochs with the leader's is left to try.

**Until then.** Look into the kept replica with `hawser disk dump`, and run `hawser elect-unclean` a second time, which deletes it.

**Test.** `the_status_calls_no_bare_skip_acknowledged_records` is expected to fail.
