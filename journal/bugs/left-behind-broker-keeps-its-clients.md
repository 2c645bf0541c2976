# A broker that had lost the controllers kept naming itself as the coordinator

Status: fixed, other

Fixed. A stall. Found by CI, in torture's `a_broker_loses_only_the_controllers`.

**How it showed.** A transactional producer committed nothing for 30 s, although the other brokers went on. It asked the broker that was cut off for its coordinator, was given that same broker, was told `NOT_COORDINATOR`, and asked again.
With librdkafka and with Java, that happened in 4 of 24 runs on a loaded machine.
After the first fix, a Java producer stayed at an isolated leader in one run of 16. That leader could not reach the transaction's coordinator, and said `NOT_ENOUGH_REPLICAS`, after which Java asks for no metadata.

**Cause.** Stock clients keep asking the broker that they used last, so a broker with old metadata must close their connections. It did so only for five seconds after it had refused a write or failed to confirm a leader.
A leader that knew that it was deposed did neither, and nor did a coordinator's refusals count. A broker that led nothing never sent a client away.

**Fix.** The timer is gone. A broker without a controller closes the connection of a client that asks for leaders or coordinators for as long as one of these holds: one of its leaders is deposed or stuck,
most of its links to other brokers are broken, or a broker with later metadata has told it that it is fenced. A connection that is under a second old is still answered, since its client may reach no other broker.
In the last two cases, any request that concerns more than this broker closes a connection that is ten seconds old, so it no longer matters which error a client was given.

**Cost.** One more message between brokers, at feature level 3. Below that level, a broker that leads nothing and has lost only the controllers does not find out.
If the controllers and most of the other brokers are dead, a client that keeps asking the survivor loses its connection about once a second, and the others every ten seconds.

**Tests.** `a_coordinator_that_has_lost_the_controllers_sends_its_clients_elsewhere`, `so_does_a_broker_that_leads_nothing` and `a_client_that_asks_for_no_leaders_is_sent_away_too_after_ten_seconds` fail without the fix.
`no_client_is_sent_elsewhere_because_the_controllers_are_down` shows that an outage of the controllers closes nothing.
With the first fix, the cut that had failed passed in 60 runs of 60. With both, 178 runs of torture's stories of single faults and of its varieties passed.

**Review.** A broker judged by its few links alone, [and erred both ways](brokers-left-behind-together-keep-their-clients.md), which is fixed. Start-up, salvage, overload and level 2 were only read.
The requests that are still answered on an old connection were read later, and nothing was found: none of them names a leader or a coordinator.
