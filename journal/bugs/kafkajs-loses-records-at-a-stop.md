# Some producers still lose records when an operator moves a leader

Status: open

[The hand-over](../hand-overs.md) spares these writers the balancer, but a stop, a drain or an election must move their leaders. KafkaJS and `acks=0` producers then lose records, as they do with Kafka.

That it is no worse than with Kafka is not shown. In five graceful stops KafkaJS lost 11 records, against 2 on `885b8202`, where two of its four producers had stopped early. Kafka lost 2 in one stop. These are single runs. No test is written.
