# A link that drops many packets gets a running broker fenced

Open. A needless failover, which loses nothing. The review's R26.

**How it showed.** Under overload, a broker whose link was saturated was fenced in one run of four ([admission](../admission.md)). With a fifth of their packets to the controllers dropped, six brokers were fenced seven times in four minutes.

**Cause.** Heartbeats have a TCP connection of their own, but share the link. A few losses in a row hold up all later heartbeats for longer than the session timeout.

**Fix.** We tried resending on those connections without backing off (`TCP_THIN_LINEAR_TIMEOUTS`), and marking them for low delay. That gave five fencings against seven, which is no sure gain, so it was taken out again.
The mark was not tried on a queue that honours it.

We then sent heartbeats, and their answers, over four connections in turn. In one run each of the script's two minutes, that gave no fencing against eleven. It is not merged yet, because
it was not tried at scale: the active controller would hold four times the connections, and make them all just as it takes over. A longer `controller.broker_session_timeout` avoids it.

**Tests.** [`lossy_link_fences_a_broker`](../../testing/known-bugs/scripts/lossy_link_fences_a_broker.py) is expected to fail.
