# A client that feigned a saturated link kept new producers out

Status: fixed, other

Fixed. A stall. The review's K24.

**How it showed.** One client sent 20 late writes, and then kept 300 connections that only announced one. A new producer's record of 900 kB was not stored in 40 s.

**Cause.** A write that was only announced held its share of the window for a second, and the others queued behind all of them.

**Fix.** A claim that brings under 8 KiB in half a second is ended, and two are let in for it, so any number of idle claims is through in a few rounds.
Each write that does arrive takes that back. And only 4 MiB of one client's announced writes stand in the queue at once, so another client does not wait behind the rest.

**Cost.** On a link that loses so much that most writes stand still for half a second, more of them are let in at once.
Eight late writes of 1 MB on an idle broker still narrow the window, even if they are one client's and far apart, and a client that trickles is not told apart from a slow link. It then delays only its own user's or address's new connections for long.

**Tests.** `writes_that_take_their_turns_and_send_nothing_cannot_keep_others_out` fails with the rule taken out. It has the name of a test that a601041 deleted, and so have
`one_slow_client_or_a_few_on_a_busy_link_or_empty_claims_are_not_congestion` and `a_connection_that_has_got_through_once_waits_no_more`.
Also `only_a_few_of_one_clients_announced_writes_stand_in_front_of_anothers`. The review's script holds, and so does its control.

**Review.** Read only. A fleet that shares one user or address takes its turns first come, first served. No retry storm was run.

**Second review.** The restored `one_slow_client…` had a late write of 100 kB where the original had 1 MB, and failed with 1 MB: a single slow client made all new connections take turns.
It now takes eight late arrivals to make a full window narrow, as it took eight lost writes before a601041, and the test has its size again. Its busy link already had the original's 1 MB in 20 writes.
The other tests' saturated link is therefore set up with nine late writes, and not one. The cost is that a retry storm is noticed up to seven late writes later, which was not measured.

**Third review.** The tests that use the saturated link demand what they did before. But their late writes are never answered, and a prompt answer gave back half of the step for a write of 1 MB, and all of it for one of over 2 MB.
So late writes that large would never have made the window narrow. The step now includes the write's own bytes. `late_writes_show_a_saturated_link_although_each_is_answered_at_once` failed before that.

**Fourth review.** The outside review's script and its two others about overload hold, and so do one run each of a storm of 60,000 retrying producers and of a late retry in a crowd.
By reading, it takes eight late writes only if they are answered promptly. One that is given up keeps its larger step, so fewer do, and a single one of about half the window's size.
