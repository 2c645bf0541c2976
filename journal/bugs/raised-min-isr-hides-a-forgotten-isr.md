# Raising min ISR after a salvage let a released replica lead, with no loss accepted

Status: fixed, lost data

Fixed. Acknowledged records were given up unannounced, and their offsets could be used again (P3, P6). Found by reading, while tracing seed 1000006200009739 on `5de19797`.

**Cause.** After a salvage, a partition needs an accepted loss if min ISR of its replicas are unheard, since those may have gone on alone. That went by the present minimum.
If `min.insync.replicas` was raised from 2 to 3 while the partition was offline, a plain `hawser resume` elected the one replica that was left, which a lost decision had released.

**Fix.** After a salvage, a partition's minimum rises only once it has a leader.

**Test.** `a_min_isr_that_is_raised_after_a_salvage_does_not_let_a_released_replica_lead` failed before the fix.
