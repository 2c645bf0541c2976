# A slow disk was called stalled while it reserved space for its journal

Status: fixed, other

Fixed. A needless failover. Found by `every_disk_crawls`.

**How it showed.** With every disk equally slow, that story failed with 4 of the seeds 1 to 60: one disk was called stalled, and its leaders moved.

**Cause.** The broker heard of group commits, but not of the reservations and seals between them. So a disk that did two slow operations in a row seemed to have done nothing for twice as long as its peers. In all four runs it had been silent for longer than one operation can take.

**Fix.** The journal reports those too, when writes are waiting for them.

**Cost.** One more kind of report from a disk.

**Tests.** `every_disk_crawls`, which has since passed with each of the seeds 1 to 120. It runs with seed 0 in CI, which passed before too.

**Review.** Of the seeds 1 to 300, `every_disk_crawls` still fails on one, whose cause was not looked into. `a_disk_that_hangs_among_slow_ones_is_found` misses its 2.5 s on three.
In those three the peers had reported group commits of 700 to 800 ms a second before the hang, because a commit's time includes the reservations before it, and a disk is given six of its peers' commits.
Leaving the reservations out of that time ended those three failures, but `every_disk_crawls` then failed on 14 seeds, so they stay in. Disks now have [a clock of their own](reservations-excuse-a-hung-disk.md). The one failure of `every_disk_crawls` was [a follower's](unlucky-follower-leaves-the-isr.md).
