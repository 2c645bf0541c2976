# A late EndTxn of transactions v1 can still end the next transaction

Open. A wrong answer. What is left of the review's K11, named by the author of its fix.

**How it showed.** In two stories, a late commit ends the next transaction halfway. In one, the client sent it to a broker that was not its coordinator, on a connection that it had used for
metadata, and that broker became the coordinator before it arrived. In the other, it was the first request of a connection whose handshake was delayed with it.

**Cause.** A new coordinator trusts connections that were in use for other purposes. And a connection counts as opened when the broker accepts it. See [the design](../late-requests.md#what-is-left).

**Fix.** None yet. Without that trust, every change of coordinator failed KafkaJS's commit. A delayed handshake looks like a new connection, so the second case can be kept out only by refusing
every EndTxn that is a connection's first request, and with it the clients that send one so.

**Cost.** None.

**Tests.** `a_late_end_is_kept_out_by_a_broker_that_has_only_since_become_the_coordinator` and `a_late_end_is_kept_out_although_its_handshake_was_delayed_with_it` are expected to fail.
