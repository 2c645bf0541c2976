# A committed transaction was aborted in a partition that had lost its marker and five later aborts

Status: fixed, wrong answer

Fixed. A wrong answer. Found by reading. One later abort used to be enough.

**How it showed.** Every copy of a partition's tail is lost, and its leader skips offsets. The tail had a transaction's commit marker, and then five aborts of the same producer, with commits between them. The committed transaction's records are intact, but are now aborted.
One abort is still enough if, before the partition asks, the coordinator forgets it for 32 others, or skips offsets too and begins another transaction.

**Cause.** The coordinator keeps only so much of a partition's markers. If the partition cannot tell whether an abort was the first marker that it lost, it [assumes so](../transaction-markers.md#markers-that-a-partition-has-lost), lest it show aborted records.

**Fix.** No marker is sent again. The transaction stays open, and is [left to the operator](../transactions-in-doubt.md).

**Tests.** `a_skipped_commit_is_not_undone_by_any_number_of_later_skipped_aborts` was an expected failure.

**Earlier attempts,** which that has replaced. In part: the coordinator used to keep only the last marker and the last abort. It now also keeps the last four runs of commits that an abort has ended, and names the last marker of each among the earlier markers.

No bound is exact, since a lost tail can hold any number of runs. To keep them all, the coordinator would have to learn when a marker can no longer be lost, and nothing tells it that.
Keeping every run was built, and dropped. The expected failure below then passed, but the id's record grew without end: after 1,000 aborts in one partition, with commits between them, its batch had 6,886 bytes instead of 192.
That record is written three times in each transaction, and every run is also named in each message to the partition's leader. So a cluster that has lost nothing would pay, until the record outgrew a batch or the coordinator's memory budget.
A record of its own for each run would not be written again, but would pile up in the same way. That was not built.
The transaction's number in each batch's header would not be enough either: its outcome would still have to be looked up.
