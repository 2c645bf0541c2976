# A late EndTxn of version 0 or 1 can end the next transaction, if it was sent to a broker that later became the coordinator

Open. A wrong answer, as in Kafka. What is left of the first case of [a late EndTxn](late-end-passes-for-a-timely-one.md).

**How it showed.** In a story, a client sends its commit to a broker that is not its coordinator, on a connection that it has used for metadata. The request is delayed, that broker becomes the coordinator, and half of the next transaction is committed.
A client that looks its coordinator up before each call, as KafkaJS does, sends no such request.

**Cause.** A new coordinator trusts such a connection for versions 0 and 1. KafkaJS keeps a connection to every broker, and never repeats an EndTxn.

**Fix.** None yet. Without that trust, each change of coordinator failed KafkaJS's commit. Not tried: closing such connections when a coordinator loads, which would disturb every client of those versions.

**Cost.** None.

**Tests.** `a_late_end_of_an_old_version_is_kept_out_by_a_broker_that_has_since_become_the_coordinator` is expected to fail.
