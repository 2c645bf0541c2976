# Admin calls time out if clients cannot reach the lowest broker, though the nodes can

Status: open

Fixed for Java, and so for Kafka's tools. A side effect of [naming one controller](../one-rule-for-late-requests.md#the-rule). Found by the outside scenario `late-retry-in-a-crowd`.

**How it showed.** Broker 1's port was closed to clients. Every call that a stock admin client sends to the controller timed out, also the reassignment that would have drained that broker. Kafka names a broker at random, so a repeat gets through.

**Cause.** All brokers name the lowest one that is up, so that a client's changes come on one connection and do not look like rivals.

**Fix.** Java is told of the broker that it has asked. It asks once in five minutes, and repeats a refused change unseen.

**What is left.** The other clients ask again all the time, and at any broker. Told that way, librdkafka failed 52 of 150 deletions without any fault. Use the `hawser` command or Kafka's tools, or stop the broker.

| rejected by argument | why |
|---|---|
| Name the next broker every minute | A client returns to an old connection, where its next deletion of the same topic is refused |
| Name oneself to a connection that asks again and again | So does a client that polls the list of topics |

**Test.** `java_is_told_of_a_controller_that_it_has_reached`. `all_brokers_name_one_controller_that_is_up` pins the rest.
