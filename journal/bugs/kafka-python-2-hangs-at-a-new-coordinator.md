# A change of coordinator hangs a transactional producer of kafka-python 2.2 or 2.3

Open. A stall of a stock client, by faults of its own that [the cure for late requests](../late-requests.md) makes easier to meet. What [a fix](kafka-python-2-hangs-after-an-abort.md) had left.

**How it shows.** All six transactional producers of kafka-python 2.3.3 hung within three restarts of brokers. Nothing was lost, and nothing aborted was read.

**Cause.** Four had raised an `AttributeError`, as these versions do at any error in the answer to their offsets. Two could not connect to their coordinator again.
By reading, Kafka's `NOT_COORDINATOR` hangs them in the same way. But Hawser also refuses offsets if the group's coordinator has been elected since the connection was opened, or if the transaction coordinator has changed during an aborted transaction.

**Why it is open.** Such offsets may be late ones, and the client survives neither way of finding out: a refusal and a closure were both tried. To take them on trust would [commit aborted offsets](late-request-acts-on-next-transaction.md). Use kafka-python 3.

**Tests.** `a_client_that_never_repeats_its_offsets_sends_them_to_a_coordinator_that_has_returned` is expected to fail.
