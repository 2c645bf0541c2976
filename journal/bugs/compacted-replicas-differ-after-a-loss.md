# After an unclean election, a compacted partition's replicas can differ for good

Status: open

Found by a tester of the operator's tools. One replica was away while a key was deleted and the others compacted. The tombstone was then corrupt on those, and was given up. The old value came and went with each change of leader.

**Cause.** The election keeps every running replica. One that has compacted less still has records that only the lost batch replaced.

**A possible fix.** Rebuild each replica whose compaction marks differ from the leader's, when a gap below any of them is given up.
