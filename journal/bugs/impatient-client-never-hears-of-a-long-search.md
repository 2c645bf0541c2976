# A client that gave up before its request's own timeout never heard how a long search ended

Status: fixed, other

Fixed. One producer stalled. Nothing was lost or doubled. Found by the simulator, and staged on real processes by the tester of the record.

**How it showed.** In seed 1000006300005013, a producer restarted its sequence in a tiered topic. The search for an earlier batch of that sequence took about 1.3 s.
Its requests allowed 2 s, but it gave each up after 1 s, and so retried for ever.

**Cause.** A search was kept for the next retry only if it outlasted its request. Each try also began one more search beside those under way, and slowed them all.

**Fix.** Only one request at a time reads the log for a batch, and the others wait for it. A search that has ended is kept, and serves a retry of the same records for as long as its producer has appended nothing.

**Tests.** `a_search_that_has_ended_is_not_repeated_for_a_client_that_missed_its_answer` and `many_tries_of_one_retry_are_answered_as_soon_as_one_is`.
