# kafka-python 2.2 and 2.3 hang when they send offsets after an abort

Open. A stall of a stock client, with no fault. It came with [the cure for late requests](../late-requests.md).

**How it shows.** A producer of kafka-python 2.2.21 or 2.3.3 sends offsets in a transaction, aborts it, and sends offsets in the next. That call never returns. Version 3.0.12 is not affected.
By reading, franz-go gives up at the same point if `MaxVersions` holds it to Kafka 2.0 or older.

**Cause.** After an abort, offsets on an older connection may be the aborted transaction's, so the broker asks for a repeat. These versions raise an `AttributeError` in their own thread at any error code in that answer.

**Why it is open.** Closing the connection instead was tried, and 2.3.3 hung after that too. Taking the offsets on trust would bring back [the worse bug](late-request-acts-on-next-transaction.md), in which aborted offsets are committed.
One way has not been tried: asking for no repeat when every AddOffsetsToTxn of the aborted transaction was followed by offsets that were answered.

**Tests.** `a_client_that_never_repeats_its_offsets_sends_them_after_an_abort` is expected to fail.
