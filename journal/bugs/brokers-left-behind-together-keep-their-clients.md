# Two brokers that were left behind together kept their clients

Status: fixed, other

Fixed. A stall. Found by the reviewer of [the fix for one such broker](left-behind-broker-keeps-its-clients.md).

**How it showed.** In a story, a leader and its follower were cut off from the controllers and from the other two brokers, but not from each other. Both went on naming the old leader, and closed no connection.
And during an outage of the controllers, a broker whose only follower died closed its clients' connections, although it reached all other brokers.

**Cause.** A broker counted only the links that it used, which for a follower may be the one to its leader.

**Fix.** A broker that hears no controller pings every running broker (`broker/links.rs`).

**Cost.** After 1.5 s without a controller, each broker connects to four more brokers every half second, and pings them until a controller answers. The connections then stay open, and idle.
Among 150 brokers it takes 19 s to ask them all.

**Tests.** `so_do_a_leader_and_its_follower_that_are_cut_off_together` and `nor_because_the_only_broker_that_one_replicates_with_is_down_too` failed before the fix.

**Review.** At first a broker connected to all others at once, even in a slow failover of the controller, pinged them for good, and named their broken links in its heartbeats.
`a_short_outage_of_the_controllers_does_not_connect_every_broker_to_every_other` and `brokers_that_share_nothing_ping_each_other_only_while_no_controller_answers` showed the first two. All three are fixed.
[Brokers that are left behind with most others](brokers-left-behind-with-most-others.md) needed one more fix.
That change was read, and its stories were run. In a large cluster a broker then [judged by those that it had asked so far](broker-judges-by-the-first-that-it-asks.md), which is fixed.
