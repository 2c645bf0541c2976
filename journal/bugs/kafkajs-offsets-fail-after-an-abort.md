# KafkaJS could not send offsets after an abort or a change of coordinator

Status: fixed, other

Fixed. A refusal for good, which came with [the cure for late requests](../late-requests.md). Found by a developer or a reviewer; which of them was not recorded.

**How it showed.** Eight KafkaJS producers committed offsets in their transactions while the coordinators moved. Six failed in `sendOffsets`, with "The coordinator is loading". An application that then aborts is refused again in its next transaction.

**Cause.** The broker asked for a repeat with `COORDINATOR_LOAD_IN_PROGRESS`. KafkaJS 2.2.4 lists that name among the errors that it retries, but knows the code by another name, so it never does. No test had it send offsets.

**Fix.** A client that gives no name, and sends version 0 or 1, gets `UNKNOWN_TOPIC_OR_PARTITION` instead. KafkaJS repeats its offsets after that, and so does aiokafka.

**Cost.** A misleading error in such a client's debug log.

**Tests.** `kafkajs_commits_offsets_in_the_transaction_after_an_abort`, with the stock client.

**Review.** The first form of this fix [broke franz-go](franz-go-taken-for-kafkajs.md).

**Since.** No client is asked for a repeat any more, so this error is gone: see [the design](../late-requests.md).
