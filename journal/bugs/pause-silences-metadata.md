# After a pause, a broker answered no Metadata for twice as long

Status: fixed, other

Fixed. A stall. The review's shell 9.

**How it showed.** A broker was stopped for 6 s in the middle of a listing. The first Metadata afterwards took 12 s.

**Cause.** The rest after a listing, and after a large request, was a multiple of the elapsed time, which included the pause.

**Fix.** The rests are at most 2 s and 3 s, which is what a step of one second earns.

**Cost.** A client whose single requests take over a second gets a larger share of the broker's thread than before.

**Tests.** `a_pause_of_the_process_during_a_listing_is_not_followed_by_a_longer_rest` and `a_pause_of_the_process_during_a_large_request_is_not_followed_by_a_longer_rest`. Both fail without the bound.

**Review.** Read only.
