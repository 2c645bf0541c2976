# When every disk was slow, a follower that had a run of bad luck left the ISR

Status: fixed, other

Fixed. A needless change of the ISR. No leader moved, and the follower caught up again. Found by the story `every_disk_crawls`.

**How it showed.** When this was found, `every_disk_crawls` failed with `SIM_SEED` 226, 438 and 736, and with no other of 1 to 1,200.

**Cause.** With three brokers, a follower was given six group commits of the faster of the leader's two peers. In those runs its own commits took three to five times as long for a few seconds, by chance.
And a broker took each piece of the maintenance that a commit waited for as the end of a commit. With seed 226 it reported commits of 1 s while one took 3.5 s.

**Fix.** A follower is also given three commits of the slowest peer, up to three times what it had before. The time of a commit now includes that maintenance.
Six commits of the slowest peer were tried first, and found a follower that gets no feed too late in 18 seeds of 220.

**Cost.** While several brokers' disks are slow, and one is over twice as slow as the others, a lagging follower or a broken link is found up to three times later. A disk that hangs is found as before.

**Tests.** `a_follower_is_given_three_commits_that_take_no_longer_than_its_leaders` and `a_group_commits_time_includes_the_maintenance_that_it_waits_for` were seen to fail. `every_disk_crawls` passes with seeds 1 to 1,200.
`a_backlog_does_not_excuse_a_follower_that_gets_no_feed` misses its 2.5 s with one of those seeds, 756, as it did before.

**Review.** Read only. One slow disk among sound ones leaves the ISR as soon as before: a broker reports no commit time under 100 ms, so the shared time is zero, and so is three times that.
Once the sound peer's commits take 100 ms, the followers' timeout can be 1.8 s instead of 1.2 s, which before took commits of 300 ms. The slow broker's own verdict on its disk is not delayed.
