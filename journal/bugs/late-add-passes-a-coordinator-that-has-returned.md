# A late add opened a transaction at a coordinator that had returned

Status: fixed, wrong answer

Found by a tester who recorded clients under faults, behind a proxy.

**How it showed.** An empty transaction timed out and fenced its producer. With an EndTxn behind the add, half of the next transaction was committed.

**Cause.** A new coordinator took an add after a probe, and then trusted that connection's EndTxn.

**Fix.** An add is held to the same rule as an EndTxn. A transaction also counts as one with repeated calls if its adds came on two connections.
A client that gives no name and uses version 1, as KafkaJS and kafka-python 2 do, is still only probed: the first loses records when it retries, and the second hangs. Neither sends an EndTxn behind an unanswered add.

**What is left.** Their late add can still open an empty transaction. So can anybody's, if it was repeated only at another coordinator.

**Test.** `a_late_add_at_a_coordinator_that_has_returned_vouches_for_no_end`.
