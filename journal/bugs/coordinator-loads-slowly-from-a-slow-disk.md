# On a slow disk, a new coordinator can take over 30 s to load a small log

Status: open

Open, and fixed in part. A stall. Found by torture, in seed 7310020 (`careless`).

**How it shows.** Every read, write and fsync takes 100 ms, while replicas move and a broker dies. Most groups commit within 2 s, but the commits of some are refused at once for over 30 s.
`5c5b1b09` shows such runs of refusals too. Torture does not record their error code, so the cause is inferred from the code and from the story below.

**Cause.** A coordinator answers once it has replayed its log. What has left memory and is unsorted takes [a read for each group commit](unsorted-history-is-slow-to-backfill.md).
A piece of reading ends after 200 ms, which is two such reads, and the next waits behind the reads of fetches and backfills. Torture keeps only 256 KiB of batches in memory.

**Fix.** A [sweep](../sweeps.md) reads neighbouring runs together, up to 256 KiB at once, and a turn's end no longer throws away what has been read. A load also takes turns with whole Fetch requests, not with each of their partitions.
Commits that lie over 8 KiB apart still take a read each, though the kernel is asked for them together.

**Seen again.** In torture's seed 1799520752008 (`careless`) on `024bbefc`, at a load average of 60 to 80, a group's commits were refused at once for 16 s or more after its coordinator had moved. Its next two commits timed out after 2 s each, for a cause
that was not traced, and so it committed nothing for 30 s. In seed 1799520752017 they were refused from a hand-over until the run ended, 30 s later. Both times it was the same coordinator shard, and the other groups went on. Nothing further was tried.

**Standbys.** In-sync followers now replay each batch from memory as it commits (`broker/coordinators/standby.rs`), so a successor reads nothing. That triples the memory for coordinators' state across the cluster, and the work of replaying.
Keeping the raw batches in memory would have been simpler, but takes up to 16 MiB for each partition, however little state it holds.

**What is left.** A standby begins again from the disk after a restart, after it has led, and whenever compaction has purged tombstones. One that is elected before it has caught up loads the rest as before. A partition that has ever lost records has none.

**Tests.** `a_follower_takes_over_a_coordinator_without_reading_its_disk`. `a_coordinator_loads_a_small_log_from_a_slow_disk_within_30_s`, which failed before.
