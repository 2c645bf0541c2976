# A compacted topic's list of aborted transactions only grows

Open. Memory that no budget counts. The review's R22.

**How it showed.** In a story, 300 transactions are aborted, and compaction removes their records and markers. The saved producer state still has 13 kB. Each takes about 100 bytes of memory on every replica.

**Cause.** An entry is dropped only when the log's start passes it, and that of a compacted topic never does.

**Fix.** None yet. Dropping an entry with its purged marker is not safe: a replica from an older disk image still has the aborted records, takes the leader's list when it jumps, and would show them as committed.

**Cost.** None.

**Tests.** `an_aborted_transaction_is_forgotten_once_compaction_has_removed_it` is expected to fail.
