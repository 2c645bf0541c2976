# A broker's restart or death could hang librdkafka's transactions and consumers

Fixed. A stall. The review's K17, R1 and clients 3.

**How it showed.** After a graceful restart of a group's coordinator, `send_offsets_to_transaction` never returned. After the deaths of a leader and its successor, some consumers deadlocked.

**Cause.** A broker that was down left the Metadata answer at once. That sets off two faults in librdkafka, its issues 5476 and 5511.

**Fix.** For 15 minutes, a broker that is down stays in the answers to librdkafka, under the address of the broker that answers. The client is recognised by the software name in its ApiVersions,
also when that comes before a login. Other clients are told what they were told before, because they send some requests to one broker by its id.

**Cost.** During those minutes librdkafka's admin client counts the broker as present, and may list the answering broker's groups twice. An application that sets a `client.software.name`
which neither contains `rdkafka` nor begins with `confluent-kafka` is not protected.

**Tests.** `only_librdkafka_is_told_of_a_dead_broker_under_a_live_ones_address_and_only_for_a_while` was seen to fail with the fix switched off. The review's two scripts, which failed before, pass.
Torture's worker no longer replaces a consumer or abandons a call.
