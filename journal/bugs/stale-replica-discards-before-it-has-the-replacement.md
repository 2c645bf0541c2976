# A damaged replica from before a purge of tombstones discards its old records before it has their replacements

Open. Lost data, if the source's disk is lost during the repair and no third replica has those records.

**How it showed.** A replica was restored from before a purge, and then lost a batch with its header. It discarded all its records before the purge, to fetch them from the purged replica. That one's disk was then lost, and with it records that had been intact on both.

**Cause.** The lost batch may have been a tombstone, which the source no longer has. So the older records must go, or a deleted key comes back. A disk can discard only a whole prefix of a log, and fills only what is missing.

**Fix.** None yet. The replica first [reads all that it will need](stale-replica-discards-for-a-damaged-source.md), which finds damage that is already there. A cure needs a fill that replaces a range in one step, from the log's start upward.

**Tests.** `compaction::nor_for_one_that_is_lost_before_it_has_replaced_them` is expected to fail.
