# The status was healthy while a controller carried a blocked link

Status: fixed, other

Fixed. It broke P48 and P74. A side effect of [tunnels](../tunnels.md). Their developer noted it for brokers, and a tester of the core found it for controllers.

**How it showed.** A broker could not connect to the active controller, and reached it through another. Only a line in its log said so, and `hawser status --wait` let an operator go on to stop that controller.
With the link between two controllers cut, `hawser controller remove` even removed the third, which left no majority.

**Cause.** The state machines see only a network that works.

**Fix.** Each node lists the links that it has in tunnels. A broker's heartbeat carries its list, and the active controller adds its own. The status and the console are then degraded, and name the links.

Two controllers get no tunnel any more, so the active one misses the other, as it did before there were tunnels.

**Cost.** Nodes with both roles count as controllers, so a cut between two of them is left to the hand-over again.

**Tests.** `a_blocked_link_between_two_controllers_gets_no_tunnel` and [`tunnel_hides_a_blocked_link`](../../testing/known-bugs/scripts/tunnel_hides_a_blocked_link.py).
