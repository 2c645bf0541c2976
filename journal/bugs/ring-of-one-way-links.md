# Brokers whose links each work in only one direction take no writes

Fixed. A stall. The check of the promises found it (P14).

**How it showed.** Each of three brokers could open connections to only one other, in a ring. No partition took a write. `hawser status` named the links.

**Cause.** A node sends only on connections that it has opened itself. Replication needs messages in both directions, so no two of the brokers can replicate.

**Fix.** A broker that hears another, but has been unable to connect to it for 10 s, opens its links [through a third](../tunnels.md).
A link that drops every packet of one direction carries no TCP at all. Three of those leave no network between the brokers, and nothing cures that.

**Tests.** [`ring_of_one_way_links_stops_writes`](../../testing/known-bugs/scripts/ring_of_one_way_links_stops_writes.py) fails without the fix. `a_relay_passes_nothing_on_to_a_server_that_is_not_a_node` guards it.
