# A link that dropped many packets got a running broker fenced

Status: fixed, other

Fixed. A needless failover, which lost nothing. The review's R26.

**How it showed.** Under overload, a broker whose link was saturated was fenced in one run of four ([admission](../admission.md)). With a fifth of their packets to the controllers dropped, six brokers were fenced seven times in four minutes.

**Cause.** Heartbeats have a TCP connection of their own, but share the link. A few losses in a row hold up all later heartbeats for longer than the session timeout.

**What failed.** Resending without backing off (`TCP_THIN_LINEAR_TIMEOUTS`) gave five fencings against seven. Four connections in turn gave none against eleven, but a new controller would have had to take four times the connections at once.

**Fix.** Once the kernel has sent a packet of that connection again, each heartbeat of the next 30 s is repeated on one of three spare connections. A link that loses nothing opens none.
With three packets in ten dropped, no broker was fenced in three runs of two minutes. Before, the first was after 8 s.

**The other direction.** A broker that hears no answers is fenced too. With three in ten of the controllers' packets to the brokers dropped, that happened 13 times in two minutes.
The controller's answers now have spares as well. Their copies are mere greetings, which tell no time, renew no lease and admit no metadata.

**Limit.** It makes a fencing unlikely, and not impossible.

**Tests.** [`run_of_losses_fences_a_broker`](../../testing/known-bugs/scripts/run_of_losses_fences_a_broker.py) and [`run_of_lost_answers_fences_a_broker`](../../testing/known-bugs/scripts/run_of_lost_answers_fences_a_broker.py). [The script with random losses](../../testing/known-bugs/scripts/lossy_link_fences_a_broker.py) is run by hand, since chance alone can fail it.
