# Repeats before a move vouched for a late EndTxn after it

Status: fixed, wrong answer

Fixed. Found by a developer, by reading, and shown in the simulator. It could commit half of a transaction of kafka-python 2, behind a proxy that hides a closure.

**Cause.** A new coordinator [believes an EndTxn in doubt after eight refusals](kafka-python-2-hangs-at-a-new-coordinator.md). The broker counted those for each connection, and the count outlasted the coordinator.
So the ninth try could be held up while the coordinator moved away, the producer committed there and began anew, and the coordinator returned. It then ended the next transaction.

**First fix.** Each coordinator counted for itself. Nine copies that a proxy let through one by one still passed.

**Fix.** No repeat is believed: [the connection is closed](../one-rule-for-late-requests.md#the-rule). That makes kafka-python 2 hang there.

**Test.** `nine_late_copies_of_an_end_on_one_open_connection_are_kept_out` was an expected failure.
