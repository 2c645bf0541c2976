# When every disk is slow, a follower that has a run of bad luck leaves the ISR

Open. A needless change of the ISR. No leader moves, and the follower catches up again.

**How it showed.** When this was found, `every_disk_crawls` failed with `SIM_SEED` 226, 438 and 736, and with no other of 1 to 1,200.

**Cause.** With three brokers, a follower is given six group commits of the faster of the leader's two peers. In those runs its own commits took three to five times as long for a few seconds, by chance.
That looks just like one broker whose disk is failing. With seed 736 the leader was as slow, but its own disks do not count.

**Fix.** None yet. A longer allowance finds real faults later. Counting the leader's own disks was not tried.

**Tests.** `a_follower_is_given_three_commits_that_take_no_longer_than_its_leaders` is expected to fail. It stages the case of seed 736 for the detector alone.

**Review.** The first such test searched up to 4,000 seeds, at over a second each, whenever another change had moved the three that it knew. The present one draws no random numbers.
It does not cover a follower that is slower than both other brokers. `every_disk_crawls` can still fail by chance after about one change in 400.

**Second review.** Read only. The unit test shows less than the search did: it would pass once the leader's own disks count, and the seeds 226 and 438 might still fail. So sweep `every_disk_crawls` before this entry is closed.
