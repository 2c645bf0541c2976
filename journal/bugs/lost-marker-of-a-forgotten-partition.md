# An aborted transaction was committed with the next, if its marker was lost and its producer used many partitions

Fixed. A wrong answer. What [the fix for lost markers](skipped-marker-joins-two-transactions.md) had left.

**How it showed.** In a story, a partition lost an abort marker in a skip. Its producer wrote to 34 other partitions, and then committed in the first. That also committed the aborted record.

**Cause.** The coordinator remembers the last marker of only 32 earlier partitions, and named none for the others.

**Fix.** For those it names a stand-in: the latest marker that it has forgotten anywhere. That ends what is open there, as aborted if any forgotten abort may have concerned it.
Up to 32 more partitions are remembered if they have had an abort, so that rare aborts cast no doubt on the others. Beyond that [a commit can be hidden](forgotten-commit-counts-as-aborted.md).

**Cost.** Once an id has had a partition forgotten, each of its transactions appends one extra marker to each partition that is not remembered. A record in `__transaction_state` lists up to 64 earlier partitions, and has one more field.
Sending the stand-in only after a skip is not safe: a transaction that was open at the skip would be ended by it.

**Tests.** `a_skipped_marker_keeps_its_outcome_though_its_producer_has_used_many_partitions_since` fails without the fix. `a_producer_that_uses_many_partitions_need_not_repeat_its_writes` bounds the cost.
