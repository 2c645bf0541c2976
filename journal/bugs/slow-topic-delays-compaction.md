# A topic that was slow to compact held up the compaction of all others

Status: fixed, other

Fixed. A stall. The review's R23, which it had found by reading.

**How it showed.** In a test of one disk, a partition of two records was compacted only after all eight long partitions of another topic. Batches that expand enormously can make such passes last very long.

**Cause.** A disk compacted one replica at a time, in the order in which it was asked.

**Fix.** Up to four passes take turns, each of another topic.

**Cost.** Up to four maps of keys in memory for each disk, of 24 MB each by default. Four slow topics still hold up a fifth for one of their passes.

**Tests.** `a_topic_that_is_slow_to_compact_does_not_hold_up_another` fails with one pass at a time.

**Review.** Read only.
