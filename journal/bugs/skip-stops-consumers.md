# Skipped offsets crashed kafka-go, and could stall KafkaJS

Status: fixed, other

Fixed. A stop of stock clients (P52). Found by a tester of the clients.

**How it showed.** After any skip, kafka-go 0.4.51 panicked at that offset, at every start. KafkaJS 2.2.4 stalled there if the next batch was larger than its limit for a partition.

**Cause.** A skip was sent as ten empty batches. kafka-go takes the second empty batch in a row for a record. KafkaJS never moves by an empty batch, and those used up the rule that a first batch is sent whatever its size.

**Fix.** A consumer is sent no empty batch while a record follows it, whatever emptied it (`broker/requests/fetch/empty.rs`). Every client jumps over the hole. At the end of the log one empty batch is sent alone, so that a position can reach the end.
kafka-go goes back to offset 1 after that, so a sessionless Fetch of version 10 gets nothing there. `hawser verify` still gets every batch.

**Cost.** kafka-go and KafkaJS, and sarama if it is held to Kafka 2.1 or 2.2, stay in front of skipped offsets until a record follows, and keep asking meanwhile. Their lag counts those offsets.

**Tests.** `skipped_offsets_are_sent_as_an_empty_batch_only_at_the_end_and_never_to_kafka_go` failed before the fix. The simulator now checks every response for empty batches among others.
Its readers may pass over a skip, which holds no record, without being sent it. The tester's script passes with nine clients.

**Review.** On real processes, nine stock clients read across three skips after a rolling restart, also with a limit of 200 bytes. Four had waited at a log that ended in two skips, and got each later record once.
Eight read past two hidden transactions of 1,500 batches. While it waits in front of a skip, kafka-go logs an error and reconnects at each fetch. KafkaJS fetches without pause, which took a quarter of a core of the broker.
By reading, the simulator's `comes_next` still fails if a record that is known to be committed is passed over. It is a little less strict for one that lies right before a skip and is not yet known to be.
