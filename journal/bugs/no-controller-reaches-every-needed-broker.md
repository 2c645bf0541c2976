# Writes stop if every controller lacks a link to some broker that is needed

Status: fixed, other

Fixed. A stall. The check of the promises found it (P14). What [the hand-over for a needed broker](active-controller-misses-a-needed-broker.md) has left.

**How it showed.** Each of three brokers lost its link to another controller, and a broker that restarted did not start again. Each broker still reaches a majority of the controllers, but one is always fenced.
A partition that needs that one is under min ISR. The controllers then pass the lead round, each at most once a minute after the first rounds, so the partitions take turns to stop.

**Cause.** A broker works only with the active controller, over a direct link.

**Fix.** After 10 s, both ends open their link [through another controller](../tunnels.md). A firewall that refuses connections, and does not drop them, still passes for a dead process.

**Tests.** [`no_controller_reaches_every_broker`](../../testing/known-bugs/scripts/no_controller_reaches_every_broker.py) fails without the fix. It also crashes each broker meanwhile.
`a_blocked_link_goes_through_a_controller_with_tls_and_the_secret` covers protected links.
