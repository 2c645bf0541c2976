# Offsets that compaction had emptied stalled librdkafka, and got dead letters

Status: fixed, wrong answer

**Found by** a model that tested share groups, at `885b8202`.

**How it showed.** Ten members got 16 of 20 jobs in 90 s, and 2,992 letters were written for offsets without a record.

**Cause.** Members divided a batch by offsets. librdkafka never acknowledges a response without a record.

**Fix.** A chore lists the gaps of each compacted batch, and those are finished unseen.

**Cost.** Each group decompresses a compacted batch once more, off the broker's thread.

**Test.** `an_offset_that_compaction_has_emptied_is_neither_acquired_nor_given_a_letter`.
