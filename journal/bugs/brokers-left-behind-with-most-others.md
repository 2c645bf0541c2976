# A broker that is left behind together with most others keeps its clients

Status: fixed, other

Fixed. A stall. What [the fix for a few such brokers](brokers-left-behind-together-keep-their-clients.md) has left. Found by a developer or a reviewer; which of them was not recorded.

**How it showed.** In a story, three of five brokers were cut off from the controllers and from the other two, where a partition got a new leader. One of the three led nothing, and closed no connection.
A client that reaches both sides, and keeps asking that broker, is given the old leader until the network heals.

**Cause.** The broker reaches half of the others, and none of those has later metadata. It would see the same if the controllers and the other two brokers had died.
It then sends clients elsewhere only while one of its own leaders is deposed or stuck.

**Fix.** It also does so if the brokers out of its reach include a holder of some partition, and are enough for that partition's min ISR. Brokers that were down count too, since they may have come back over there.
So it does not matter which replicas they get later. Only a broker that joins, or a min ISR that is lowered, during the cut goes unforeseen.

**Cost.** If the controllers and that many brokers really are dead, a client that asks for leaders on an older connection must connect again. Each change of the brokers out of reach takes one walk of the partitions, and only while no controller answers.

**Tests.** `a_broker_that_is_left_behind_with_most_others_sends_its_clients_elsewhere` fails without the fix. `no_client_is_sent_elsewhere_because_the_controllers_are_down` is its control.
