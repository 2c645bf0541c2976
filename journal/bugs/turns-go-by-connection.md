# A user with many connections gets most turns, and can take all fetch sessions

Open. A stall. A part of the review's R21.

**How it showed.** In one test, a user's admin request waits behind those of another user's 40 connections. In another, one connection's fetch session takes all the memory for sessions, and a newcomer is served without one.

**Cause.** Writes, admin requests and decoding share one kind of queue (`admission/turns.rs`), whose accounts are connections. Fetch sessions go to whoever comes first.

**Fix.** None yet. One account for each user would put a whole fleet, which often shares a user, on a par with one stray client, and end the fairness within it. It needs two levels. A `request_rate` quota on each user slows such a flood.

**Tests.** `a_user_does_not_get_a_turn_for_each_of_its_connections` and `one_clients_sessions_leave_room_for_a_newcomers` are expected to fail.
