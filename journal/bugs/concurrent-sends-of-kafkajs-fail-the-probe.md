# KafkaJS's concurrent sends lost and doubled records after an abort or an election

Status: fixed, lost data

Shown by the random trials of the probe's tester, in 1 of 2 runs of 40 transactions without `maxInFlightRequests: 1`.

**How it showed.** Two `send` calls of one transaction ran at once, after an abort and moves of coordinators. A connection was closed, and KafkaJS's retry spread its records anew. Every call succeeded.

**Cause.** A write's [probe failed if any request was behind it](probe-passes-an-aborted-write.md), and the other send's requests were.

**Fix.** No write is probed. One that may be late gets an error that KafkaJS does not retry, so its transaction fails visibly. No transaction's request or commit has its connection closed after a probe, which could crash KafkaJS.
[Kafka loses records in the same trials](../abandoned-requests.md#measured).

**Test.** `its_first_write_after_an_abort_is_not_made_to_retry_although_another_send_is_behind_it`.
