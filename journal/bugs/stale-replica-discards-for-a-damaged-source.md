# A replica from before a purge of tombstones discarded the only intact copy of a batch

Status: fixed, lost data

Fixed. Lost data.

**How it showed.** The replica had lost a batch with its header. It discarded its older records, to fetch them from a purged replica, on which one of them was corrupt.

**Cause.** The source said that it was complete, since nobody had read its damage.

**Fix.** The replica first fetched all that would replace its records, and stored none of it. It now [replaces them chunk by chunk](stale-replica-discards-before-it-has-the-replacement.md).

**Tests.** `a_stale_replica_discards_nothing_for_a_source_with_unread_damage`.
