# Tunnels for blocked links

Two partly broken networks stopped writes for good: [each controller lacked a link to some broker](bugs/no-controller-reaches-every-needed-broker.md), and
[brokers could connect to each other in only one direction](bugs/ring-of-one-way-links.md). No choice of leaders helps in either, so a third node must carry traffic.

| option | why, or why not |
|---|---|
| State machines pass messages on | Each end would have to find out which direction is broken, and choose a route. Sending both ways would deliver a message twice. The receiver would have to believe the relay about the sender. Not built |
| Answer on the connection that the peer has opened | It cures only the ring. Not built |
| A third node copies a connection's bytes | Chosen. The caller knows that its own attempts fail, and the state machines see only a network that works. TLS and the node secret hold from end to end |

A link tries a tunnel once its attempts to connect have had no answer for 10 s (`node/peers/tunnel.rs`). A refused connection gets none, since that means a dead process everywhere else.

- A control link goes through a controller. So a broker that reaches no controller stays fenced.
- A link between two controllers gets none. It made a voter count that was heard only through another.
- Links that carry records get none. That cured the ring, but hid a single blocked link from `hawser status`, and was taken out.
- A relay first greets the far node itself. Otherwise, in a cluster without a node secret, a stranger could claim any address and use the relay as a proxy.
- Every 2 s the caller probes the relay, and tries the direct way.

**Cost.** While a node's machine is down, each control link that has messages for it asks a relay every 2 s, which can put off a direct attempt by half a second.
That was not measured. A link in a tunnel shows as a warning in the caller's log, and [in `hawser status`](bugs/tunnel-hides-a-blocked-link.md). The end of a process behind one is noticed only by a timeout.

**Not covered.** The simulator has no connections, so it has no tunnels. Its story for the controllers became a script on real processes.
