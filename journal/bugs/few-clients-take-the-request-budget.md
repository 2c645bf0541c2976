# Four clients together could keep all others' large requests waiting

Status: fixed, other

Fixed. A stall. What [the shares of the budget](stalled-requests-stop-large-writes.md) had left. Found by a developer or a reviewer; which of them was not recorded.

**How it showed.** In a test, four users held all the memory for requests that are arriving, and the four overdrafts. A fifth got none.

**Cause.** There were only four overdrafts, since each may be as large as a request. A frame on one had to move only a sixteenth of what had come of it, so it could trickle for minutes.
And it could stall for ever once the rest of the budget was free again.

**Fix.** Requests of up to 1,100 KiB, which are all that stock producers send by default, have 64 overdrafts of their own. A frame on an overdraft counts as holding its whole size, so it has at most sixteen strides of 2 s,
and it is in the way whenever none is left. Clients get the overdrafts in turn. To drop a request of the client that holds most was not chosen: an honest fleet on a slow link looks the same.

**Cost.** 69 MiB more for requests that are arriving. A frame on an overdraft needs from its start the rate that brings all of it in 32 s.
Others still wait for their turn, up to 32 s, behind every 64 clients that trickle ordinary requests, or every four that trickle larger ones.

**Tests.** `four_users_requests_leave_memory_for_a_fifth_user` was an expected failure. Also `frames_on_the_last_overdrafts_must_keep_up_with_their_whole_size_or_make_way`. Both were seen to fail with their rules taken out.

**Review.** A frame that had waited for its overdraft had 0.3 s to bring a sixteenth of its whole size: 7 MB/s for one of 32 MiB. So an honest producer on a slower link could be dropped at every try while others waited.
A stride now shrinks with its timeout. `a_frame_that_waited_for_its_overdraft_need_only_arrive_in_half_a_minute` shows it.
A second reader checked that the rate needed is the same at every timeout, so the bound of 32 s holds.
