# On a compacted topic, KafkaJS was shown aborted records and missed committed ones

Status: fixed, wrong answer

Fixed. A wrong answer, with no fault (P21). Found by a tester of the clients.

**How it showed.** Two transactions overlapped at the end of a pass of compaction, and both aborted. KafkaJS 2.2.4 delivered an aborted record, or dropped the next committed one.

**Cause.** A pass keeps its last batch even if it is emptied, and the response listed an aborted transaction at that batch. KafkaJS takes one entry of that list at each record, so it fell one entry behind.

**Fix.** [Empty batches are left out](skip-stops-consumers.md) before the list is made, and the one at the end of a log has no producer.

**Cost.** None.

**Tests.** `no_aborted_transaction_is_listed_at_a_batch_that_compaction_has_emptied` failed before the fix. The simulator checks that of every response. Both of the tester's scripts pass.

**Review.** On real processes, KafkaJS and six other clients were shown the same records as Java's on two compacted topics, where three producers had committed and aborted at random. That held from three offsets, with three limits.
