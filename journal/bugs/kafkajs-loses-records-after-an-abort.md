# After an abort, KafkaJS lost and doubled records that had no key

Status: fixed, lost data

Found by a tester of the clients. A regression from [the fix for late requests](late-request-acts-on-next-transaction.md).

**How it showed.** With no fault, a KafkaJS 2.2.4 producer aborted a transaction. In the next it sent four records without keys to three partitions, and committed. All its calls succeeded, but a reader got `[1, 2, 2]` for `[0, 1, 2, 3]`.
That happened in 12 of 12 transactions, and in none with Kafka 4.4.

**Cause.** A leader closed the producer's connection at its first write after the abort, since that write might be late. KafkaJS retries a `send` by spreading all its records anew, and leaves out those that then fall to a broker which has answered.

**Fix.** The leader closes the connection of the producer's last write as it appends the abort marker, so KafkaJS has a new one by its next `send`. The rule about late writes is unchanged.
KafkaJS is known by having no name and using Produce version 7.

**Cost.** A connection that also serves the transaction's coordinator is closed just behind the answer to the abort. A request that is sent at that moment fails, and KafkaJS repeats it only if it is part of a `send`.
KafkaJS still loses records in this way whenever a fault makes it retry, [as with Kafka](../../docs/compatibility.md).

**Test.** `its_first_write_after_an_abort_is_taken`.

**Review.** The cases that showed it now pass, with and without keys. So did 1,200 aborts that were followed by a pause of 20 ms, some under SASL, and the transactions of kafka-python 2.2, 2.3 and sarama under client ids of their own.
**With no pause it is rarer, but [not gone](kafkajs-sends-at-once-after-an-abort.md):** on a busy machine, 4 of about 6,500 aborts were followed by a committed transaction that lost or doubled a record, with keys too. Without aborts, none of 9,500 was wrong.
The closure behind the answer to the abort then fails the next AddPartitionsToTxn, and so the `send` is retried. Kafka 4.4 also makes KafkaJS retry if it does not pause. With offsets sent first, one transaction failed with an error, and none was wrong.
