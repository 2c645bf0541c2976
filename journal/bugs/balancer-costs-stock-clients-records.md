# The balancer made stock clients lose records, and hang

Status: fixed, lost data

Found by a tester of `885b8202`.

**How it showed.** With no fault, a minute into a lopsided load, KafkaJS lost 14 acknowledged records, also from committed transactions, and kafka-go 119. When three brokers joined, 6 of 24 transactional producers of kafka-python 2 hung, and 4 of 24 of librdkafka [waited a minute in an abort](librdkafka-abort-waits-for-a-retry.md).

**Cause.** These clients do not survive a new leader or coordinator, with Kafka either. But Kafka moves none in a calm cluster.

**Fix.** Leaders report their [fragile writers](../hand-overs.md#what-each-client-survives). Neither the balancer nor the relief of an overload moves a leader of their topics, or a coordinator.
The first fix spared only the partitions that they had written. A second tester then lost 2 of 12 records of a KafkaJS producer that writes to most partitions seldom, but keeps all their leaders in mind.

**Cost.** Those leaders are not balanced, and a new broker gets no coordinator unasked. A move that began before such a producer first wrote still ends.

**Tests.** `new_brokers_get_followers_but_no_leaders_of_coordinators_or_of_partitions_with_fragile_writers`, `a_starved_broker_keeps_its_leaders_if_any_partition_of_their_topic_has_a_fragile_writer`, and the stories in `hand_overs/fragile.rs`.
