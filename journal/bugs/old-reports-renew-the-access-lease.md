# A broker that was cut off could serve a revoked user for 10 s, if other brokers' old reports reached it late

Status: fixed, security

Fixed. Security. What was left of [a revocation that was acknowledged too soon](revocation-acknowledged-too-soon.md). Found by its reviewer, and reproduced in a unit test only.

**How it showed.** While the controllers were down, the brokers reported that to one another. One broker was paused, or the reports to it were delayed. The controllers returned, but could not reach it, and a revocation was acknowledged.
That broker then read the old reports, and went by its old users and ACLs for up to 10 s more.

**Cause.** A report renewed the lease from when it was read. So did a controller's greeting, its answer to an earlier process, and the answer of one that had been deposed while it was paused.

**Fix.** A lease runs only from a reading of the broker's own clocks. Each report repeats the last reading that its sender has had from the receiver, and a controller's answer counts only if it carries the time.
Heartbeats also say how old the lease is, so the controller knows of a broker that is answered, but whose metadata lags, and which may have renewed another's lease.

**Cost.** A new message and a field of the heartbeat, at level 3. Reports must pass both ways to count. A broker that wakes from a long pause while the controllers are down serves again after 2 s, where it took 1 s.

**Tests.** `it_stays_in_doubt_although_it_finds_another_brokers_old_report_waiting` was expected to fail before the fix.
`a_broker_that_hears_no_other_node_stops_serving_users_who_may_have_been_shut_out` shows on real processes that two brokers still renew each other's lease. `nor_just_after_a_broker_whose_metadata_lagged_has_told_it_so` fails without the heartbeat's field.

**Review.** Read, and nothing was found. The rewritten tests demand all that the old ones did. The review's reproductions of revoked users hold.
