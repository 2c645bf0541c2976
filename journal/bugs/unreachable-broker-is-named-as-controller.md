# Admin calls timed out if clients could not reach the lowest broker, though the nodes could

Status: fixed, other

A side effect of [naming one controller](../one-rule-for-late-requests.md#the-rule). Found by the outside scenario `late-retry-in-a-crowd`.

**How it showed.** Broker 1's port was closed to clients. Every call that a stock admin client sends to the controller timed out, also the reassignment that would have drained that broker.

**Cause.** All brokers named the lowest one that was up, so that a client's changes came on one connection and did not look like rivals. When each had named itself, librdkafka failed 52 of 150 deletions without any fault.

**Fix.** A broker names itself, which the client has reached. The first to be sent a client's change *claims* that client, by its user, client id and address, and tells the others, which then name the claimant (`broker/late/controllers.rs`).
A claim covers the connections that are opened up to 30 s after the last change. It ends when its broker is down, or finds the client's machine silent. Java is always told of the broker that it has asked.

Six new processes of each client created, deleted and created a topic, with 15 s for each call, while a firewall reset their connections to broker 1. One run each, on a busy machine:

| succeed, of 6 | librdkafka | kafka-python | aiokafka | KafkaJS | franz-go | sarama |
|---|---|---|---|---|---|---|
| Kafka 4.4, which names a broker at random | 3 | 2 | 4 | 2 | 6 | 6 |
| `ea781db6` | 6 | 5 | 6 | 6 | 6 | 6 |
| `6abfa754` | 0 | 0 | 0 | 0 | 0 | 0 |
| with claims | 6 | 6 | 6 | 6 | 6 | 6 |

And without a fault, with listings between the calls:

| deletions that librdkafka failed | `ea781db6` | `6abfa754` | with claims |
|---|---|---|---|
| one client, of 150 | 64 | 0 | 0 |
| 40 new clients, of 120 | 6 | 0 | 0 |
| four clients at once with one client id, of 200 | 24 | 0 | 0 |

**Cost.** Each change sends a message of about 20 bytes to every other broker, and waits for none. Below level 6 there are no claims, so a lone client can be refused a deletion, as on `ea781db6`.

**What is left.** A client that outlives its way to its claimant is still told of it, if that broker stays up and finds no connection of the client silent, as when a proxy in front of it exits. A process that starts 30 s after the last change gets through.

| rejected by argument | why |
|---|---|
| Name the next broker every minute | A client returns to an old connection, where its next deletion of the same topic is refused |
| Name the lowest, and oneself to a connection that asks again | librdkafka does not ask again while it cannot connect. A client that polls the list of topics does |
| Give a claim up when its connection closes | A refusal and the idle timeout close it too. The repeat would go to an old connection at another broker, and be refused again |
| Let the latest change claim the client | Parallel tests share a client id, and would send each other back to old connections |

**Also fixed.** A large Metadata answer, which is built in slices, named the lowest broker even to Java.

**Tests.** `all_brokers_name_the_one_that_takes_a_clients_changes_while_it_is_up`, `another_client_and_a_later_process_are_told_of_a_controller_that_they_have_reached`, `a_client_that_is_cut_off_from_its_controller_is_told_of_another` and `java_is_told_of_a_controller_that_it_has_reached`.

**Since.** A claim kept a client at a broker that it could no longer reach. Claims went with [the rule that does no harm](../late-requests-do-no-harm.md), and each broker names itself: `each_broker_names_itself_as_the_controller_also_to_a_client_that_has_made_a_change`.
