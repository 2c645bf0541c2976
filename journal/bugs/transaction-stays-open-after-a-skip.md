# A transaction stayed open for good after its coordinator's log had skipped offsets

Status: fixed, other

Fixed. A stall. Found by a reviewer of the fix for the review's K21.

**How it showed.** In a story: after a blackout, the lone survivor of `__transaction_state` led from an older disk. A transaction whose record it had lost held up the readers of an unharmed topic for good.

**Cause.** Leaders searched for transactions that no coordinator knows only after an unclean election. A survivor that leads unaided can have lost as much.

**Fix.** They also search once a partition of `__transaction_state` has skipped offsets.

**Cost.** After such a skip, each broker walks its replicas every 10 s. A transaction that is aborted in this way may have committed in other partitions.

**Tests.** `a_transaction_is_aborted_whose_coordinator_skipped_its_record`. Without the fix, the last stable offset stays at 0.

**Review.** Read only. The search missed [one more kind of loss](unreadable-record-stopped-a-coordinator.md).
