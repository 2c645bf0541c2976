# After an abort, transactions of sarama 1.45 and 1.46 fail

Status: open

Found by a tester of the stock clients, with no fault. Nothing is lost or doubled. sarama 1.62 is not affected.

**Cause.** An abort makes the producer's connections suspect, so they are closed. These versions resend out of order after a lost connection, and get `OUT_OF_ORDER_SEQUENCE_NUMBER`.

**Why it stays.** In transactions v1, the first write after an abort has the same epoch as a late write of the aborted transaction, and may have the same sequence. A probe would tell them apart only without a proxy, and a wrong guess commits an aborted record.
That was reasoned, and no cure was built.

**Test.** `an_abort_closes_no_connection_of_kafkajs` is expected to fail. These versions pass for KafkaJS, and it shows that closure.
