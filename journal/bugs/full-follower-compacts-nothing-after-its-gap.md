# A follower that fills with replaced records after a gap stays full

Open. A stop of one disk, which loses nothing. What [compacting a full disk](full-disk-never-compacts.md) has left. Its fixer saw the case by reading. A tester of that fix found, on real processes, that it is the usual end if writes go on.

**How it shows.** It takes no fault and no other program. With default node settings, 40 or 60 MB/s went to ten keys for 75 s, and a follower had a disk of 1.1 GB. Each pass freed a little. The follower then jumped, took new records, and was full again before its gap was filled.
In two of two runs it was still full 50 s after the last write. It held 1 GB after its first gap and had over 60 MB free, while the leader held under 2 MB.

**Cause.** Each of two rules waits for the other. A replica compacts nothing after its first gap (`replication/src/log/compacting.rs`). And a full disk fills no gap (`broker/src/backfills/fetching.rs`), however little the leader's compaction has left of it.

**Fix.** None has been tried. A full disk could fill its first gap if the chunk fits in what a sparing pass may use.

**What limits the harm.** The other replicas go on. Enough free space from elsewhere ends it.

**Tests.** `so_does_one_whose_replaced_records_all_lie_after_its_gap` is expected to fail. It withholds the backfill and shrinks the disk, in place of the race under load. It passed when tried without the gap, and with eight times the reserve free, but not with four times.
