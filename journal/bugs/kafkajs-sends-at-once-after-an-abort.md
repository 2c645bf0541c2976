# KafkaJS can lose or double a record if it sends at once after an abort

Status: fixed, lost data

Fixed. Lost and doubled data. What [closing its connection at the abort](kafkajs-loses-records-after-an-abort.md) has left. Found by a tester of that fix.

**How it shows.** With no fault and no pause after an abort, 4 of about 6,500 next transactions committed with a record lost or doubled. With a pause of 20 ms, none of 1,200 did.
Kafka 4.4 also makes KafkaJS retry if it does not pause, and 1 to 4 of 12 transactions were wrong there.

**Cause.** A broker that is both a partition's leader and the coordinator closes the connection just behind its answer to the abort. That can fail the next AddPartitionsToTxn, and KafkaJS's retry of a `send` to several brokers is unsafe.

**Fix.** The connection that brought the abort stays open. Its next write is taken because it follows the next transaction's AddPartitionsToTxn there. Other connections are closed before the abort is answered. See [the design](../late-requests.md).

**Tests.** `the_connection_that_brought_its_abort_stays_open` was an expected failure. Its control is `a_write_that_came_ahead_of_the_next_transactions_first_request_is_not_part_of_it`.
With 20,000 transactions of the stock client, `aborts` found doubled records in both runs before the fix, and none after it.
