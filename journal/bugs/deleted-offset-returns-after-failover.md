# A deleted offset came back after a change of coordinator

Status: fixed, wrong answer

Fixed. A wrong answer. The review's coordinators 7.

**How it showed.** With a `delete.retention.ms` on `__consumer_offsets` that is shorter than a load, the next coordinator served the offset of a group that had been deleted.

**Cause.** A coordinator reads its log in chunks while the log is compacted. It read the offset, and compaction then removed that and purged its tombstone before the load reached it.

**Fix.** A load starts again whenever the log's purge mark has moved since it began. This covers transactional ids too.

**Cost.** A load that meets a purge takes up to twice as long.

**Tests.** `a_deleted_offset_stays_deleted_though_its_tombstone_is_purged_while_a_coordinator_loads`, which is told the old offset without the fix.

**Review.** Read only.
