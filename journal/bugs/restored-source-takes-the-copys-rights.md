# A restored source takes the copy's rights, and its quiet partitions' offsets, back with it

Open. A tester found what [the fix for offsets and configs](restored-source-takes-the-copys-offsets.md) has left. After a forced promotion, a user whom the source had revoked can write again.

**Cause.** ACLs and quotas follow the source whatever its logs show. And a partition without a write since the backup looks sound, so its offsets follow too.

By reading only: such a source can also shorten `min.compaction.lag.ms` and `delete.retention.ms`. And a change of `cleanup.policy`, even to `delete`, waits while a partition has been offline since the source was last out of sight.

**Next.** While any of a mirror's partitions contradicts the source, follow nothing but revocations and new denials. That needs the leaders to tell a contradiction from a partition that is offline, or the latter would hold up every grant.

**Test.** `a_revoked_right_stays_away_from_a_copy_whose_source_is_restored` is expected to fail.
