# The status was healthy while a controller carried a blocked link

Fixed. It broke P48. A side effect of [tunnels](../tunnels.md), which their developer noted.

**How it showed.** A broker could not connect to the active controller, and reached it through another. Only a line in its log said so, and `hawser status --wait` let an operator go on to stop that controller.

**Cause.** The state machines see only a network that works.

**Fix.** Each node lists the links that it has in tunnels. A broker's heartbeat carries its list, and the active controller adds its own. The status and the console are then degraded, and name the links.

**Limit.** A standby that is no broker reports to nobody. So if only its own connections are blocked, and not those to it, that still shows only in its log.

**Test.** [`tunnel_hides_a_blocked_link`](../../testing/known-bugs/scripts/tunnel_hides_a_blocked_link.py).
