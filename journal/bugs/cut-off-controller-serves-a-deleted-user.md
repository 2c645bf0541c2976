# A controller served users who had been deleted, or who belonged to a dropped history

Status: fixed, security

Fixed. Broken promises P44 and P132. Found by two testers (access 5, leads 5).

**How it showed.** A standby was cut off, and its console served a deleted user for 10 s. After `controller recover --from`, a controller served one until it was restarted.

**Cause.** A controller had a lease of its own, for which no change waited. And a node took over users only if their count of changes was higher, whichever history had counted.

**Fix.** That lease is gone. Before it serves a user, a node without a broker sends the barrier that brokers send, and waits until it has applied the answer's position. Waiting requests share a round.
A node takes its users from one source, whenever they differ.

Rejected: having changes wait for the controllers' leases. Each dead controller would have held them up for 12 s, a removed one would not have been waited for, and the lease needed a new message.

**Cost.** A round trip or two among the controllers for each such request. Without an active controller, 503 comes after 2.5 s, where the lease gave 10 s. No format has changed.

**Tests.** `a_controller_serves_no_user_from_the_moment_that_it_hears_no_other` and `the_users_of_a_dropped_history_go_with_it_however_many_changes_it_had`.
The script that showed the second fault must now [consent to its fork](../results/dropped-history-needs-consent.patch), since controllers wait for disks that are empty. It held before that too.
