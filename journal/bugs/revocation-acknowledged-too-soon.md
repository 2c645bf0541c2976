# A revocation was acknowledged while a broker that was cut off or paused still served the user

Status: fixed, security

Fixed. Security. What the fixes for [one cut-off broker](cut-off-broker-serves-a-revoked-user.md) and for [most of them](most-brokers-miss-a-revocation.md) had left. Found by a developer or a reviewer; which of them was not recorded.

**How it showed.** In a story, a password's change was acknowledged at once, although one broker had just been cut off and would take the old one for 10 s. A broker that was paused did not count the pause toward those 10 s.

**Cause.** The 10 s are a lease, but the controller did not wait for its end, and the broker counted it from when it read an answer, on a clock that stands still in a pause.

**Fix.** The controller answers once every broker has the change, has ended, or has been silent for 12 s. If most brokers were recently out of touch, they may have renewed that one's lease, so it waits 12 s from then.
A broker counts its lease from when it sent the heartbeat, with its pauses, and looks at it before it serves a step's requests.

A monotonic clock that stands still, as in a suspended machine, [still lengthened the lease](suspended-broker-serves-a-revoked-user.md). At feature level 2 there is no lease.

**Cost.** For 12 s after a broker has gone silent, or after a change of controller while one is, the answer to a change of users or ACLs waits. The change takes effect at once on the other brokers.
Such a request times out after 15 s, where it took 5 s. With logins, a broker that was paused for 10 s closes the connections whose requests it reads before a controller has answered it.

**Tests.** `nor_while_one_broker_that_is_cut_off_still_takes_it`, `nor_just_after_the_other_brokers_have_told_that_one_that_the_controllers_are_down` and
`a_broker_that_was_paused_is_in_doubt_although_it_finds_an_old_answer_waiting` fail without the fix. `a_broker_that_has_ended_or_has_long_been_silent_holds_up_no_change_of_a_password` bounds the cost.
`a_paused_broker_serves_nobody_who_was_shut_out_meanwhile` shows on real processes that such a change is answered. It passed without the fix too, probably because the change waited in the broker's socket.

**Review.** Run on real processes with Java's admin client. Changes of ACLs and passwords took under a second with a broker that was killed, stopped or starting, 10 s after a change of controller with one dead, and 11 s just after one was paused.
Once in each pause a call got no answer for 60 s, apparently because the client had sent it to the paused broker. The outside review's three scripts about revoked users hold, and two seeds of torture's `secure` variety pass.
The story that wanted an answer within 5 s with one broker cut off had demanded this bug. Its successor still bounds the wait, at 13 s.
One doubt was only read, and not reproduced: a broker whose heartbeats are answered, but whose metadata lags by over 3 s, renews a cut-off broker's lease without the controller knowing.

**Second review.** It did not hold if [other brokers' old reports arrived late](old-reports-renew-the-access-lease.md). On real processes, a broker that was paused during an outage of the controller, and woke alone after a revocation, did not serve the user.
