# Some producers still lose records when an operator moves a leader

Status: open

[The hand-over](../hand-overs.md) spares these writers the balancer, but a stop, a drain or an election must move their leaders. KafkaJS and `acks=0` producers then lose records, as they do with Kafka.

**Narrowed for stops.** KafkaJS drops the part of a `send` that the former leader refuses, if the successor has answered its own part. But it connects to all leaders before it sends any part, and a stopping broker takes no new connections.
So a broker that is told to stop now closes the connections that have carried KafkaJS's writes, behind their answers and before it hands anything over. Only a `send` that is under way can still lose records.

`load.py` with `WHAT=stop`, four brokers and four partitions, on a busy machine. Each line is one run, as lost / doubled:

| | fsync | stops | keyed | keyless | idempotent | transactional |
|---|---|---|---|---|---|---|
| Kafka | 10 ms | 5 | 5 / 0 | 4 / 3 | 5 / 0 | died |
| Kafka | 10 ms | 7 | 5 / 2 | 6 / 1 | 7 / 0 | 5 / 5 |
| before | 10 ms | 14 | 14 / 0 | 14 / 0 | 14 / 0 | 11 / 0 |
| before | 10 ms | 14 | 14 / 0 | 14 / 0 | 14 / 0 | 13 / 0 |
| now | 10 ms | 14 | 0 / 0 | 0 / 0 | 0 / 0 | 8 / 0 |
| before | 60 ms | 11 | 9 / 5 | 9 / 4 | 9 / 9 | 4 / 18 |
| now | 60 ms | 11 | 1 / 1 | 0 / 0 | 1 / 0 | 3 / 17 |

So each stop cost each producer about one record, with Kafka as here. In the last two runs librdkafka and kafka-python 2 fared alike before and after. `885b8202` was not run again.

**What is left.** Transactions gain little. The likely reason is that their `send` asks the coordinator after it has connected, and so is under way for longer. Drains and elections are unchanged, since the broker stays reachable, and so is a stop behind a proxy that accepts the connection. Passing a batch on to the successor would cure all of these.

**Test.** `a_stopping_broker_closes_its_connection_before_it_could_refuse_a_send`. None shows what is left.
