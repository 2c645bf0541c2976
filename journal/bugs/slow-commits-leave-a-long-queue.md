# After very slow commits, the queue of writes stays long for over 30 s

Status: open

It loses nothing. In admission's model, commits take 1.6 s for 150 s and then 5 ms. Thirty seconds later, 750 ms of work is still queued, where 625 was the bound. It is short after 64 s.

**Cause,** by reading. The window keeps a queue as long as the time that it takes to be unavoidable, so its own queue confirms that time. Only a dip lowers it, to a quarter at most, and a dip comes once in 8 to 16 commits.
From 1.6 s that takes three dips, the first up to 32 s away. Where fsyncs or round trips were what was slow, their recovery resets the time at once, so this is left to other causes, such as a follower's CPU.

**Not tried.** Believing one dip wholly.

**Test.** `their_queue_is_short_again_within_thirty_seconds` is expected to fail.
