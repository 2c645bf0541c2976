# KafkaJS can lose or double a record if it sends at once after an abort

Open. Lost and doubled data. What [closing its connection at the abort](kafkajs-loses-records-after-an-abort.md) has left. Found by a tester of that fix.

**How it shows.** With no fault and no pause after an abort, 4 of about 6,500 next transactions committed with a record lost or doubled. With a pause of 20 ms, none of 1,200 did.
Kafka 4.4 also makes KafkaJS retry if it does not pause, and 1 to 4 of 12 transactions were wrong there.

**Cause.** A broker that is both a partition's leader and the coordinator closes the connection just behind its answer to the abort. That can fail the next AddPartitionsToTxn, and KafkaJS's retry of a `send` to several brokers is unsafe.

**Fix.** Closing at the abort made it rare, where it had been certain. Left to try: keep the connection that brought the abort, since whatever follows on it was sent later.
The leader must then know that this very EndTxn caused the marker, or it would let late writes in.

**Until then.** Wait 100 ms after an abort, or send to one partition at a time.

**Test.** `the_connection_that_brought_its_abort_stays_open` is expected to fail.
