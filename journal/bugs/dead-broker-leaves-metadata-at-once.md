# A broker's restart or death could hang librdkafka's transactions and consumers

Status: fixed, other

Fixed. A stall. The review's K17, R1 and clients 3.

**How it showed.** After a graceful restart of a group's coordinator, `send_offsets_to_transaction` never returned. After the deaths of a leader and its successor, some consumers deadlocked.

**Cause.** A broker that was down left the Metadata answer at once. Since version 2.10, librdkafka then destroys its handle of that broker, which sets off two faults of its own, its issues 5476 and 5511.

**Fix.** For 15 minutes, a broker that is down stays listed, under its own address, when librdkafka asks for the metadata of topics by name, as its producers and consumers do.
The client is recognised by the software name in its ApiVersions, also when that comes before a login. A request for all topics or for none, and any other client's, gets only the brokers that are up:
an admin client sends some requests to every broker that it knows, and would wait for the dead one.

**Cost.** During those minutes, a librdkafka admin client that has just described a topic by name counts the broker as present, so its listings of groups report a timeout, until it asks for all topics or describes the cluster.
A request that librdkafka has already queued for the dead broker is no longer cancelled by the next Metadata answer.
A client is [not protected](dead-broker-leaves-a-listing-of-all-topics.md) at a moment when it asks for all topics, as a classic consumer with a pattern does, or for none.
Nor is one whose `client.software.name` neither contains `rdkafka` nor begins with `confluent-kafka`.

**Tests.** `librdkafkas_readers_and_writers_are_told_of_a_dead_broker_at_its_own_address_for_a_while`. Its first form was seen to fail with the fix switched off. The review's two scripts, which failed before, pass.
Torture's worker no longer replaces a consumer or abandons a call.

**Review.** The first fix gave the dead broker a live one's address, which [hung kcat](dead-broker-under-a-live-address.md). With the present one, the rolling restart held in three runs and the two deaths in ten rounds.
With a leader and its successor left dead, 24 consumers caught up within 4 s in both of two rounds, and an admin client saw only the live brokers. The timeout of an admin client that had named a topic was seen. No wait for a queued request was.
