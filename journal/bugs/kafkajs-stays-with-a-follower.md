# KafkaJS with a rack read nothing for five minutes after its follower had gone

Status: fixed, other

Found by a tester of the clients.

**How it showed.** Two of two KafkaJS 2.2.4 consumers with a `rackId` stalled in runs with faults. One stalls whenever the replica in its rack is killed, stopped or moved, or
the controllers are down, although the partition has a leader.

**Cause.** KafkaJS keeps a preferred read replica for `metadataMaxAge`, five minutes by default. Neither an error nor that broker's death makes it ask the leader. Kafka 4.4 stalled it after a kill
and after a move too, but only because `replica.selector.class` had been set. Hawser always sends a consumer to its rack, and its followers also refuse while there are no controllers.

**Fix.** The rack is ignored in a Fetch of version 11 from a client that has given no name. So KafkaJS reads from the leader, as it does under Kafka's defaults.
A follower could instead have sent it back to the leader, but a dead one cannot.

**Cost.** KafkaJS's reads may cross racks. So may those of another client that gives no name and uses that version, other than aiokafka.

**Test.** `kafkajs_reads_from_the_leader_whatever_its_rack`. By hand, the real client read on through a kill, a move and the loss of all controllers.

**Review.** The real client read on after the replica in its rack was killed, and then without controllers. The kill stalled it for over 20 s, while it tried the dead broker and restarted its consumer. kafka-python 3.0.12 with a rack read on without a pause.
