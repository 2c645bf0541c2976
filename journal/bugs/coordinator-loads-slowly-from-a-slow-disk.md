# On a slow disk, a new coordinator can take over 30 s to load a small log

Open. A stall. Found by torture, in seed 7310020 (`careless`), which still fails.

**How it shows.** Every read, write and fsync takes 100 ms, while replicas move and a broker dies. Most groups commit within 2 s, but the commits of some are refused at once for over 30 s.
`5c5b1b09` shows such runs of refusals too. Torture does not record their error code, so the cause is inferred from the code and from the story below.

**Cause.** A coordinator answers once it has replayed its log. What has left memory and is unsorted takes [a read for each group commit](unsorted-history-is-slow-to-backfill.md).
A piece of reading ends after 200 ms, which is two such reads, and the next waits behind the reads of fetches and backfills. Torture keeps only 256 KiB of batches in memory.

**Fix.** None yet, and none was built. A load could go ahead of fetches, but 300 commits would still take 30 s. Reading neighbouring runs together, with other replicas' batches between them, would trade bandwidth for operations.

**Tests.** `a_coordinator_loads_a_small_log_from_a_slow_disk_within_30_s` is expected to fail.
