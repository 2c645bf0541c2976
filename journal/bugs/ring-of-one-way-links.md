# Brokers whose links each work in only one direction take no writes

Status: open

Open. A stall. The check of the promises found it (P14).

**How it showed.** Each of three brokers could open connections to only one other, in a ring. No partition took a write. `hawser status` named the links.

**Cause.** A node sends only on connections that it has opened itself. Replication needs messages in both directions, so no two of the brokers can replicate.

**An attempt that was taken out.** A broker that heard another, but could not connect to it, opened its links [through a third](../tunnels.md). Real brokers in such a ring then took writes.
But a tester blocked just one direction of one link, and `hawser status` said Healthy. Stopping the third broker, as an upgrade would, then stopped all writes. The controller must first be told of such tunnels.

**Untried.** A node could answer on the connections that its peer has opened. That would cure a firewall that admits connections in one direction, but not a link that drops one direction's packets:
for that, a third broker would have to carry records. Mending any one of the links ends the stall.

**Tests.** `writes_go_on_in_a_ring_of_one_way_links` is expected to fail. It drops one direction's messages, since the simulator does not model who opened a connection.
