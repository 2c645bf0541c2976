# A partition stayed under min ISR for good if its leader was a replica that an earlier skip had passed over

Status: fixed, other

Fixed. A stall. Found by a reader who had seen no reports.

**How it showed.** Two replicas went on without the third and skipped offsets, and then lost their disks. The third came back with its records and was elected.
No new replica was ever filled, so the partition took no writes.

**Cause.** A replica that knows of a commit which a skip has passed over serves no backfill. That held for the new leader too, until it had committed something, for which it needed a follower.

**Fix.** A leader's log is the partition's, so a leader always serves (`broker/backfills/serving.rs`).

**Cost.** None.

**Test.** `a_replica_that_was_passed_over_is_copied_once_it_leads` fails without the fix.

**Review.** Read only.
