# A client that gives up before its request's own timeout may never hear how a long search ended

Open. One producer stalls. Nothing is lost or doubled.

**How it showed.** In seed 1000006300005013, a producer restarted its sequence in a tiered topic. The search for an earlier batch of that sequence took about 1.3 s.
Its requests allowed 2 s, but it gave each up after 1 s, and so retried for ever.

**Cause.** A search is kept for the next retry only if it outlasts its request. One that ends is answered and forgotten, whether or not the client still listens.

**Why it is open.** A finished search that is kept may be out of date, if its batch has been appended since. That needs more care than there was time for.

**The way round.** Have the client wait for at least the timeout that it puts in its requests.

**Test.** `a_search_that_has_ended_is_not_repeated_for_a_client_that_missed_its_answer` is expected to fail.
