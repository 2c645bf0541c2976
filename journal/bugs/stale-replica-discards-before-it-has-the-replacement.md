# A damaged replica from before a purge of tombstones discards its old records before it has their replacements

Status: fixed, lost data

Fixed. Lost data, if the source's disk is lost during the repair and no third replica has those records.

**How it showed.** A replica was restored from before a purge, and then lost a batch with its header. It discarded all its records before the purge, to fetch them from the purged replica. That one's disk was then lost, and with it records that had been intact on both.

**Cause.** The lost batch may have been a tombstone, which the source no longer has. So the older records must go, or a deleted key comes back. A disk can discard only a whole prefix of a log, and fills only what is missing.

**Fix.** Nothing that can be served is discarded. The source's chunks replace the old records from the log's start upward, each in one group commit with the marks that describe the result.
Every state in between is a valid log: the front is the source's, and a stale record behind it still has its tombstone, or a gap in its place. The [trial fetch](stale-replica-discards-for-a-damaged-source.md) is gone, so the range crosses the network once.

Two other designs were weighed and not built. Staging the whole replacement would need twice the space. Raising the marks apart from the chunk would allow a log that is purged further than it is clean, which every rule about marks excludes.

**Tests.** `compaction::a_stale_replica_loses_no_record_at_whatever_moment_of_its_repair_the_source_is_lost`.
