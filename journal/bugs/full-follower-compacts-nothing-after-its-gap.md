# A follower that filled with replaced records after a gap stayed full

Status: fixed, other

Fixed, and since then also if [a large write waits for space](waiting-write-keeps-a-compacted-disk-full.md). A stop of one disk, which lost nothing. What [compacting a full disk](full-disk-never-compacts.md) had left. Its fixer saw the case by reading. A tester of that fix found, on real processes, that it was the usual end if writes go on.

**How it showed.** It took no fault and no other program. With default node settings, 40 or 60 MB/s went to ten keys for 75 s, and a follower had a disk of 1.1 GB. Each pass freed a little. The follower then jumped, took new records, and was full again before its gap was filled.
In two of two runs it was still full 50 s after the last write. It held 1 GB after its first gap and had over 60 MB free, while the leader held under 2 MB.

**Cause.** Each of two rules waited for the other. A replica compacts nothing after its first gap (`replication/src/log/compacting.rs`). And a full disk filled no gap (`broker/src/backfills/fetching.rs`), however little the leader's compaction had left of it.

**Fix.** A full disk fills a compacted replica's first gap, if the compaction goal and the replica's own records reach beyond it. It stores a chunk only if half of the reserve stays free (`storage/src/maintenance/margin.rs`).
No chunk is fetched while a pass is under way, since it would end that pass. And the chunk continues no segment, since a pass may be replacing that.
The fill's own group commits could use up the journal's space, so the record of a compacted segment may now draw on the emergency file, as a trim does.

**Cost.** A chunk that does not fit is fetched again every 5 s. A disk with less than half of its reserve free fills no gap, and neither does one that [cannot hold the gap's live records](full-disk-cannot-copy-a-large-segment.md). No format changes.

**Tests.** `so_does_one_whose_replaced_records_all_lie_after_its_gap` fails without the fix. It withholds the backfill and shrinks the disk, in place of the race under load.

**Review.** A tester repeated the runs on real processes. A follower with 1.1 GB, at 50 MB/s, was in sync again within 10 s of the last write, in two of two runs. Its copy agreed with the leader's, and no key was lost or brought back.
Smaller disks [often still stayed full](waiting-write-keeps-a-compacted-disk-full.md), behind a write that waited for space.
