# After an unclean election, a compacted partition's replicas can differ for good

Status: fixed, wrong answer

Found by a tester of the operator's tools. One replica was away while a key was deleted and the others compacted. The tombstone was then corrupt on those, and was given up. The old value came and went with each change of leader.

**Cause.** The election keeps every running replica. One that has compacted less still has records that only the lost batch replaced.

**Fix.** A replica with gaps reports how far it is compacted. The election rebuilds each follower that is compacted to another offset than the leader, unless every gap lies before or beyond what either may have applied.

**Not covered.** Two replicas with equal marks are taken to be alike. They may not be if one has applied the batch, and has then had its marks lowered by repairing an earlier batch from the other.

**Cost.** The partition is a replica short while that one is rebuilt.

**Test.** `the_replicas_agree_after_a_tombstone_that_only_some_had_applied_is_given_up`.
