# A restored source took the copy's rights, and its quiet partitions' offsets, back with it

Status: fixed, lost data

Fixed at feature level 5. A tester found what [the fix for offsets and configs](restored-source-takes-the-copys-offsets.md) had left. After a forced promotion, a user whom the source had revoked could write again.

**Cause.** ACLs and quotas followed the source whatever its logs showed. And a partition without a write since the backup looks sound, so its offsets and its topic's configs followed too.

**Fix.** A restore concerns the whole source, so one check judges it: since it was last out of sight, every copy that has records must have found its last batch there.
Until then the mirror takes only what is safe whichever side is later: revocations, new denials, offsets that go forward, and configs that keep what either side keeps. So a topic whose `cleanup.policy` changes meanwhile is neither compacted nor expired. The status says what waits, and for which partition.

**Rejected by argument.** Passing over a partition that is offline. A restored source serves its ACLs while its partitions still are.

**Cost.** Grants, quotas, rewinds and shorter retentions wait while a partition has halted as truncated, or has been offline since the source was last out of sight or its leader here changed.

**Limits.** A right that was granted after the backup looks revoked, and goes. A source that has lost no copied record cannot be told from one whose operator has undone those changes.

**Tests.** `a_revoked_right_stays_away_from_a_copy_whose_source_is_restored`, `a_quiet_topic_keeps_its_offsets_and_configs_when_its_source_goes_back_to_a_backup`, `the_end_of_compaction_reaches_the_copy_while_a_partition_is_offline`.
