# A dead broker that was listed under a live one's address hung kcat

Status: fixed, other

Fixed. A wrong answer and a stall. It came with [another fix](dead-broker-leaves-metadata-at-once.md), and was never released. Found by a developer or a reviewer; which of them was not recorded.

**How it showed.** With one of three brokers dead, `kcat -C -e` hung in 9 of 24 runs. The stock clients' tests that kill a broker and then read with kcat failed about every other time.

**Cause.** Metadata told librdkafka that the dead broker had the address of the broker that answered. Before version 2.10, librdkafka also identifies a broker by its address, and kcat was built with 2.0.2.
So the live broker's id changed back and forth, and its partitions were left with no broker. Any version's admin client could have listed that broker's groups twice.

**Fix.** Every broker in a Metadata answer has its own address.

**Cost.** See the other entry.

**Tests.** `librdkafkas_readers_and_writers_are_told_of_a_dead_broker_at_its_own_address_for_a_while` checks each address, and was seen to fail with the false one. The test that it replaces demanded the false one.
`kafka_python::transactions_outlive_another_broker` and `streams::totals` were seen to fail before the fix.

**Review.** Reading found [one more way](dead-broker-listed-beside-its-successor.md) for two brokers to share an address, which is fixed. No stock client was run.
