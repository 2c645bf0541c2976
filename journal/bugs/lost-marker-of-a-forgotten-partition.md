# An aborted transaction was committed with the next, if its marker was lost and its producer used many partitions

Status: fixed, wrong answer

Fixed. A wrong answer. What [the fix for lost markers](skipped-marker-joins-two-transactions.md) had left. Found by a developer or a reviewer; which of them was not recorded.

**How it showed.** In a story, a partition lost an abort marker in a skip. Its producer wrote to 34 other partitions, and then committed in the first. That also committed the aborted record.

**Cause.** The coordinator remembers the last marker of only 32 earlier partitions, and named none for the others.

**Fix.** For those it names a stand-in: the latest marker that it has forgotten anywhere. That ends what is open there, as aborted if that partition has had an abort since its last marker.

**Cost.** Once an id has had a partition forgotten, each of its transactions appends one extra marker to each partition that is not remembered. A record in `__transaction_state` has one more field.
Sending the stand-in only after a skip is not safe: a transaction that was open at the skip would be ended by it.

**Tests.** `a_skipped_marker_keeps_its_outcome_though_its_producer_has_used_many_partitions_since` fails without the fix. `a_producer_that_uses_many_partitions_need_not_repeat_its_writes` bounds the cost.

**Review.** Stories broke it in two ways, both now fixed: it [hid commits](forgotten-commit-counts-as-aborted.md), and it [committed a transaction whose record was lost](stand-in-commits-a-lost-transaction.md).
A story with an archived producer whose transaction was open at a skip passed at once. The order of stand-in and sweep was only read.
