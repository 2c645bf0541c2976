# After two skips in a coordinator's log, the next transaction decided one whose record the second had lost

Status: fixed, wrong answer

Fixed. A wrong answer. What [a fix](skipped-marker-joins-two-transactions.md) had left. Found by reading.

**How it showed.** In a story, a coordinator's log skipped offsets. A producer began a transaction and wrote a record, and a second skip lost that beginning. The producer's next instance then committed the record with its own.

**Cause.** After a skip, the next transaction's serial number leaps, and it follows an abort marker with the number before. The leap was the same after two skips as after one.
So the partition had that marker already, from before the forgotten transaction, and did not append it again.

**Fix.** The number leaps once for each skip since the last transaction that the coordinator knows of.

**Cost.** A field in the record, within feature level 3.

**Tests.** `the_next_transaction_does_not_decide_the_first_after_a_skip_if_a_second_skip_lost_that` fails without the fix.

**Review.** No fault found. In a story, a disk was restored to before the first skip. The controllers noticed, and no second skip followed. By reading, a load would count both skips there too.
