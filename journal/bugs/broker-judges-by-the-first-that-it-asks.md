# A healthy broker sent its clients away if the brokers with the next ids had died with the controllers

Status: fixed, other

Fixed. A stall. Found by a reviewer of [the fix for brokers that are left behind together](brokers-left-behind-together-keep-their-clients.md), by reading.

**How it showed.** In a story, the controllers and brokers 2 to 29 of 60 died. After 6.7 s broker 1 closed its clients' connections, although it could reach most other brokers.
And a broker that was really cut off from such a cluster took 6.7 s to find out.

**Cause.** A broker without a controller pinged four more brokers every half second, in the order of their ids, and took itself for cut off once most of those had not answered.

**Fix.** It now takes most of all the other running brokers (`broker/links.rs`). So that this does not take longer, a broker whose last pings have mostly had no answer asks all the rest at once.

**Cost.** Such a broker connects to every other within one step. A broker that is cut off, and replicates with no more than half of the others, can find out up to 1.5 s later than before, since it pings the rest only after that long without a controller.

**Tests.** `nor_because_the_brokers_that_one_asks_first_are_down_too` and `a_broker_that_is_cut_off_from_a_large_cluster_finds_out_within_five_seconds` fail without the fix.

**Review.** Both stories were played once on 60 real brokers, whose victims were frozen. Without the fix, broker 1 sent its client away after 7 s in both. With it, it kept the client in the first, and sent it away after 4.5 s in the second. No new bug was found.
