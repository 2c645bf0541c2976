# A late OffsetCommit undid a transaction's offset, or a deletion

Status: fixed, wrong answer

Found by a tester.

**How it showed.** An offset of 50 went back to 20, a deleted offset returned, and a late DeleteGroups erased a later commit.

**Cause.** Only plain commits were noted and checked.

**Fix.** Every change of a group's offsets is, by [one rule](../abandoned-requests.md).

**Cost.** A commit looks up the offsets that it replaces. Deleting a group or an offset takes up to 40 ms more.

**Tests.** `a_commit_does_not_undo_a_transactions_offset` and `neither_a_commit_nor_a_deletion_of_its_group_undoes_the_other`.
