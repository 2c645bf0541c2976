# A slow disk was called stalled while it reserved space for its journal

Fixed. A needless failover. Found by `every_disk_crawls`.

**How it showed.** With every disk equally slow, that story failed with 4 of the seeds 1 to 60: one disk was called stalled, and its leaders moved.

**Cause.** The broker heard of group commits, but not of the reservations and seals between them. So a disk that did two slow operations in a row seemed to have done nothing for twice as long as its peers. In all four runs it had been silent for longer than one operation can take.

**Fix.** The journal reports those too, when writes are waiting for them.

**Cost.** One more kind of report from a disk.

**Tests.** `every_disk_crawls`, which has since passed with each of the seeds 1 to 120. It runs with seed 0 in CI, which passed before too.
