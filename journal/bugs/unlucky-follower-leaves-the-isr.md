# When every disk is slow, a follower that has a run of bad luck leaves the ISR

Open. A needless change of the ISR. No leader moves, and the follower catches up again.

**How it showed.** `every_disk_crawls` fails with `SIM_SEED` 226, 438 and 736, and with no other of 1 to 1,200.

**Cause.** With three brokers, a follower is given six group commits of the faster of the leader's two peers. In those runs its own commits took three to five times as long for a few seconds, by chance.
That looks just like one broker whose disk is failing. With seed 736 the leader was as slow, but its own disks do not count.

**Fix.** None yet. A longer allowance finds real faults later. Counting the leader's own disks was not tried.

**Tests.** `every_disk_crawls_whatever_the_seed` is expected to fail.
