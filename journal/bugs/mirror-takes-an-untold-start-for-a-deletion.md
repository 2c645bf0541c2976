# A mirror took a start that Kafka could not tell for a deletion, and another kind of group for a successor

Status: fixed, lost data

Found by a tester of two sites. Kafka 4.1 describes a share group's start as -1 while it cannot reach its share coordinator. The mirror deleted the copy's start, and the jobs were skipped after the promotion.
And when a share group took a deleted consumer group's name, the old offsets stayed, and the mirror never caught up.

**Cause.** An offset counted as deleted exactly if the source gave none for that partition.

**Fix.** `groups::is_gone` keeps a start that is described as -1, and drops what a group of the other kind has replaced.

**Cost.** The copy keeps its start if a Kafka group is deleted and made anew between two looks, until that acknowledges a record.

**Test.** `a_start_that_the_source_cannot_tell_stays_and_one_of_another_kind_of_group_goes`.
