# An unforced promotion lost what Kafka had acknowledged under `min.insync.replicas`

Status: fixed, lost data

Fixed. A tester stopped one of two brokers, and wrote with `acks=1` all through the promotion. Kafka later served 287 records, and the copy had 100.

**Cause.** Kafka 4 holds the high watermark then, which the survey took for the log's end.

**Fix.** The survey also asks for the log end offset, with the replica id -2. `promote` waits until the two are equal, and with `--force` names the range.

**Cost.** One more ListOffsets to each broker in a survey.

**Test.** `records_that_kafka_has_acknowledged_under_min_isr_are_waited_for`.
