# `hawser node --check` passed a port below 1024 that the node could not bind

Status: fixed, other

Fixed. A false report. What [an earlier fix](check-passed-a-node-that-could-not-start.md) had left. Found by a developer or a reviewer; which of them was not recorded.

**How it showed.** A listener on port 80 passed the check for a user without `CAP_NET_BIND_SERVICE`, and the node then exited. The service that we ship has no capabilities.

**Cause.** The check bound a spare port at each address, since the running node has the real one.

**Fix.** It binds the real port without listening, and overlooks only that the port is in use. Linux checks the permission first. Both the check and a start now name the capability.

**Cost.** If the service is given that capability, the check must be given it too.

**Tests.** `the_check_refuses_a_low_port_unless_it_has_the_capability_to_bind_one` fails without it.

**Review.** Read, and no fault found. Both sockets allow their address to be reused and the check's never listens, so a node that starts during a check can still bind and listen. The review's case of configurations that pass the check and cannot start still holds.
