# A torn transaction is shown in part if compaction has left a hole among its batches

Status: fixed, wrong answer

Broken promise P125. It takes an accepted loss. Found by a tester of [the fix for compacted topics](torn-transaction-shows-in-other-partitions.md), which leaves this case.

**How it showed.** A committed transaction had batches at 61, 63, 66 and 69. Compaction removed 61, and another producer's batch after 66. The value at 66 was then damaged on every copy.
After `elect-unclean --accept-loss` nothing was in doubt, and `read_committed` consumers got 63 and 69, in five runs of five. A transaction without a hole was put in doubt.

**Cause, by reading.** `apply_batch` only suspects a transaction if an offset among its batches has no header, and a compacted topic's suspects are not reported.

**Fix.** A compacted topic's suspects are reported like any other's. Its holes in the sequence numbers can put whole transactions in doubt: after a lost header, the next one of each producer. That is a wait, and no wrong answer.

**Test.** `a_torn_transaction_with_a_compacted_hole_among_its_batches_is_in_doubt`.
