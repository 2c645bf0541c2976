# After very slow commits, the queue of writes stays long for over 30 s

Status: open

It loses nothing. In admission's model, commits take 1.6 s for 150 s and then 5 ms. Thirty seconds later, 750 ms of work is still queued, where 625 was the bound. It is short after 64 s.

**Cause.** Not traced.

**Test.** `their_queue_is_short_again_within_thirty_seconds` is expected to fail.
