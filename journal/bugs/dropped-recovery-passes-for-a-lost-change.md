# A recovery that was lost before its election passed for a change that would be undone

Status: fixed, wrong answer

Fixed. A false warning, and like [its sibling](interrupted-recovery-passes-for-a-lost-change.md) a regression of [the fix for copies at hand](recovery-passes-over-a-copy-at-hand.md). Found by the simulator.

**How it showed.** One controller recovered, and then gave that up or lost its disk. With a broker missing, all said from then on that changes "would be undone", so the operator did not consent.

**Cause.** Whatever a controller took for committed passed for something that a disk had seen. The controllers told each other of the salvage's position for good, through any restart of one.

**Fix.** A finding says separately what brokers have shown its sender. Only that, and the sender's own log, can show a change that would be undone.
Findings are written at the newest feature level that both controllers support, since an emptied one does not know the cluster's.

**Test.** `nor_is_a_recovery_that_was_lost_before_its_election`.
