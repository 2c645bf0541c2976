# Requests that stalled halfway stopped all large writes

Status: fixed, other

Fixed. A stall. The review's shell 8 and R20.

**How it showed.** 3,000 connections each sent 33 kB of a request and stalled. A producer of 600 kB batches got no acknowledgement in 45 s.

**Cause.** A frame was granted three times what had come. A live frame queued behind the stalled ones each time that it grew, and each of those then got 2 s.
The same rule dropped any frame that came at under 1 MB/s while others waited, even if it was complete frames that held the memory.

**Fix.** A frame doubles only once a further 32 KiB have come. Frames that are under way wait behind at most one new frame. Up to four different clients can each finish a frame on an
overdraft, so one user's stalled frames do not hold up another's. A frame is dropped only while incomplete frames hold a quarter of the budget, and only if it has not moved
a sixteenth of what it holds in 2 s. Its wait for memory comes off those 2 s, down to 0.3 s.

**Cost.** Overdrafts may take four times `clients.max_request_bytes`, where there was one. A large frame's buffer grows about twice as often.
Without authentication, a client that shares the address of thousands of stalled requests still waits for them, 0.3 s for each 32 MiB that they have sent.

**Tests.** `a_frame_is_granted_memory_for_what_has_come_and_not_for_what_it_announces`, `one_users_stalled_requests_do_not_hold_up_those_of_another` and
`a_slow_request_is_not_dropped_for_memory_that_complete_ones_hold` each fail with their rule taken out.
Also `a_frame_on_a_slow_link_has_not_stalled_but_one_that_holds_much_and_trickles_has`. The review's script holds, and so does its control.

**Review.** One client could still take the whole budget: a frame that waits for memory never counts as stalled, so it was enough to trickle one frame on the overdraft.
A fleet that shares one user could then send only one large request at a time. Now a client gets at most three quarters of the budget, which also holds for such a fleet.
`one_users_requests_leave_memory_for_many_of_another_users_at_once` was seen to fail before that. `a_slow_request_is_not_dropped_for_memory_that_complete_ones_hold` now needs two clients to fill the budget.
Partly read frames did not deadlock in `one_users_frames_all_arrive_although_together_they_are_many_times_the_budget`.
By reading, several users, or several addresses without authentication, can still take the budget and the overdrafts together, as `docs/limits.md` says.

**Second review.** The change to `a_slow_request_is_not_dropped_for_memory_that_complete_ones_hold` was read. Complete requests hold the same bytes and the same overdraft as before, and it demands the same.

A second review, by reading, found no cycle among the waits. A single request of over three quarters of the budget, 24 MiB by default, now always needs an overdraft.
