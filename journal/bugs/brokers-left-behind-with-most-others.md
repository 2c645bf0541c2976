# A broker that is left behind together with most others keeps its clients

Open. A stall. What [the fix for a few such brokers](brokers-left-behind-together-keep-their-clients.md) has left. Found by a developer or a reviewer; which of them was not recorded.

**How it showed.** In a story, three of five brokers were cut off from the controllers and from the other two, where a partition got a new leader. One of the three led nothing, and closed no connection.
A client that reaches both sides, and keeps asking that broker, is given the old leader until the network heals.

**Cause.** The broker reaches half of the others, and none of those has later metadata. It would see the same if the controllers and the other two brokers had died.
It then sends clients elsewhere only while one of its own leaders is deposed or stuck.

**Fix.** None yet, and none was built. A broker without a controller could send clients away as soon as any link is broken. But when the controllers and one broker are dead, that would close connections to all
the partitions that still work, which `no_client_is_sent_elsewhere_because_the_controllers_are_down` forbids. Doing so only if the brokers out of reach hold min ISR replicas of some partition would cure this story,
but not one in which they get those replicas later.

**Tests.** `a_broker_that_is_left_behind_with_most_others_sends_its_clients_elsewhere` is expected to fail.
