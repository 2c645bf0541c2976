# A second salvage waited for an operator, though a replica in sync had kept running

Status: fixed, other

**How it showed.** Seed 800000000000410, at `7f707cb8`. A partition with min ISR 3 was being moved off an emptied disk when the controllers lost decisions. It got a leader again, the move was cancelled, and five seconds later they lost decisions once more.
The partition stayed offline, although a replica that was in sync had kept running throughout. `hawser resume --empty-disks` would have ended the wait.

**Cause.** With four replicas, the first salvage needed two vouchers. That number lasts while any holder is doubtful, as the one on the emptied disk still was. The second salvage needed one, but took the greater number, and only one replica could vouch.

**Fix.** If too few replicas are left for the earlier number, the salvage lists only those that are in sync or eligible, and needs its own number of them. All holders were doubtful after the first salvage, so each of those has led or caught up since,
and has all that the first left in doubt.

**Test.** `a_replica_that_was_in_sync_between_two_salvages_needs_no_dropped_one_beside_it`.
