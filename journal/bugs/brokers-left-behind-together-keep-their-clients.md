# Two brokers that were left behind together kept their clients

Fixed. A stall. Found by the reviewer of [the fix for one such broker](left-behind-broker-keeps-its-clients.md).

**How it showed.** In a story, a leader and its follower were cut off from the controllers and from the other two brokers, but not from each other. Both went on naming the old leader, and closed no connection.
And during an outage of the controllers, a broker whose only follower died closed its clients' connections, although it reached all other brokers.

**Cause.** A broker counted only the links that it used, which for a follower may be the one to its leader.

**Fix.** A broker that hears no controller pings every running broker (`broker/links.rs`).

**Cost.** After 1.5 s without a controller, each broker connects to all others. It goes on pinging each twice a second, until either of the two stops.

**Limit.** Brokers that still reach half of the others cannot tell this from an outage of the controllers. They send clients elsewhere only while one of their leaders is deposed or stuck.

**Tests.** `so_do_a_leader_and_its_follower_that_are_cut_off_together` and `nor_because_the_only_broker_that_one_replicates_with_is_down_too` failed before the fix.
