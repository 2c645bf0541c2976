# A user with many connections got most turns, and could take all fetch sessions

Status: fixed, other

Fixed. A stall. A part of the review's R21.

**How it showed.** In one test, a user's admin request waited behind those of another user's 40 connections. In another, one user's fetch sessions took all the memory for sessions, and a newcomer was served without one.

**Cause.** Writes, admin requests and decoding share one kind of queue (`admission/turns.rs`), which knew only connections, and so did listings. Every new connection was light, and its write passed the queue.
Fetch sessions went to whoever came first.

**Fix.** The half of a queue that went to the oldest request now goes round the clients, to each one's oldest. The other half still goes by connection, so a fleet that shares a user keeps most of the
queue beside a stray client, and with a single client nothing has changed. Listings use the same queue. While another client waits, light connections pass only as fast as the queue moves.
A client's fetch sessions grow to three quarters of what the others have left.

**Cost.** A fleet that shares one user gets sessions for about 750,000 partitions on a broker, and not a million. Under overload from several clients, a light write may have to wait for its turn.
Turns are counted in requests, so a client with larger ones gets more bytes. The speed under overload was not measured again.

**Tests.** `a_user_does_not_get_a_turn_for_each_of_its_connections` and `one_clients_sessions_leave_room_for_a_newcomers` were expected failures. The first sent DeleteRecords, which is not queued at all, and now sends DeleteTopics.
The second now fills the memory with many sessions, since a single one that large is refused.
Also `a_client_that_opens_a_connection_for_each_request_leaves_another_a_quarter`, `new_connections_pass_another_clients_request_only_as_fast_as_the_queue_moves` and
`a_listing_does_not_wait_for_one_of_each_of_another_clients_connections`. All five were seen to fail with their rules taken out.

**Review.** Read for a client that waits for ever, and none was found: within one client the queue works as before, and a fleet that is refused a session is served without one. It was not run under overload.
