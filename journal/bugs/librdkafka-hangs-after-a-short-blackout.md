# librdkafka hangs in a transaction after a short blackout

Status: not fixed

A fault of the client, which torture took for one of the cluster. Found by torture.

**How it showed.** `passwords_and_rights_hold_through_an_empty_broker_and_a_blackout` failed once. The cluster was whole 1.3 s after the blackout, but librdkafka 2.16.1 stayed in `send_offsets_to_transaction` for the two minutes
that the test waited. With 16 such producers, one blackout hung 11.

**Cause.** The client's debug log shows that it destroys its handles of all brokers as soon as it can reach none, to start again from the bootstrap list. It still remembers one of them as the group's coordinator, and waits for that one to connect
(its issues 5456 and 5511). This is [the hang that Hawser avoids](dead-broker-leaves-metadata-at-once.md) when one broker is down, but here no answer of a broker sets it off.

Against Kafka 4.4, two seconds of refused connections hung all 8 producers that had the defaults, and none of 8 with `metadata.recovery.strategy=none`. Killing and restarting Kafka hung none.
Hawser is probably more exposed because it is back before the client has forgotten the coordinator.

**Fix.** Torture's transactional producer has that setting, and [compatibility.md](../../docs/compatibility.md) recommends it. The worker still abandons no call, so a hang that a Metadata answer causes still fails the run.
Its other producers keep the default, and its consumers [later needed the setting too](librdkafka-reader-deadlocks-at-a-blackout.md).

**Cost.** A producer with that setting does not go back to its bootstrap list if every broker's address changes at once.

**Tests.** With the setting, 16 producers went on through 40 blackouts in a row. Without it, 23 consumers and an idempotent producer went on through 66.

**Review.** The setting does not hide the hang that a broker can prevent. Twelve producers with it went through two rolling restarts: of six whose software name made Hawser drop a stopped broker from the metadata, four hung, and none of the other six did.
Torture no longer notices if a fault that should leave some broker in reach cuts this producer off from all for a moment, which only the hang had shown. Users who keep the default can still hang after a blackout, and no test shows that.
