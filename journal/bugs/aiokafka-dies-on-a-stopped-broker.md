# A rolling restart killed aiokafka's transactional producers far more often than under Kafka

Status: fixed, other

Fixed. A stop of a stock client. Nothing was lost, and nothing aborted was read. Found by a developer or a reviewer; which of them was not recorded.

**How it showed.** Sixteen producers of aiokafka 0.15 died 12 times in 14 controlled restarts, in each of two runs. Under Kafka 4.4 one died in eight restarts.

**Cause.** aiokafka sends FindCoordinator to a random broker, and dies if the connection closes before the answer. After a broker's last step, its connections stayed open and silent until the process ended.
That took 30 ms, or up to half a second more on a node whose controller had to hand over. And a restart moves coordinators, so it is just then that producers look them up.

**Fix.** A broker that is told to stop closes its Kafka port at once, and aiokafka's connections as soon as it owes no answer there. That is before its handover sets off any lookup. aiokafka survives a connection that is closed already, or refused.
After its last step, the broker closes the other connections too.

**What is left** is the client's own fault: a lookup that it makes for another reason can cross the closure.

**Cost.** No client can open a connection to a broker during its controlled shutdown. That lasts 0.3 s, or 2 s more if no controller answers, and then the broker still leads its partitions.
The metadata still lists the broker meanwhile, so a new admin client that asks every broker, as for a list of groups, is refused for 0.35 s in each restart. It was 0.04 s.
A client that [passes for aiokafka](closure-kills-aiokafka.md) loses its connections that much earlier.

**Tests.** `a_broker_that_has_stopped_closes_each_connection_behind_its_last_answer` fails if the connections are left open.
So do `a_node_closes_its_port_when_it_begins_to_stop_and_its_connections_when_its_broker_has`, which runs a whole node, and `a_stopping_broker_closes_aiokafkas_connections_before_its_handover_sets_off_lookups`.

**Review.** Of the first fix, which closed the port and all connections only after the last step. That is 0.3 s after the handover, when lookups are most frequent.
On an overloaded machine, 32 producers still died 20 times in 55 restarts. Their debug logs show that each lookup went to the stopping broker at most 81 ms before the client saw the closure, and that none waited behind a write.
So aiokafka is now sent away first. In the same workload, none then died. The first fix's wiring had no test, and has one now.

Of the second fix. Its node test fails if the port stays open. In 15 controlled restarts, no write failed for new producers of sarama, franz-go, KafkaJS, aiokafka, or kafka-python 2.3 and 3.
The listings of groups by new admin clients of sarama and KafkaJS failed in 17% of tries, and in 9% with the port left open. The simulator has no ports, so its stories do not show that cost.
