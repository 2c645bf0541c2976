# A committed transaction is aborted in a partition that has lost its marker and a later abort marker

Open. A wrong answer. Found by reading.

**How it shows.** Every copy of a partition's tail is lost, and its leader skips offsets. The tail had a transaction's commit marker, and a later abort marker of the same producer. The committed transaction's records are intact, but are now aborted.

**Cause.** The coordinator keeps only each partition's last marker and last abort. The partition cannot tell whether that abort was the first marker that it lost, and [assumes so](../transaction-markers.md#markers-that-a-partition-has-lost), lest it show aborted records.

**Fix.** None has been tried. The coordinator could keep each partition's runs of commits. A lost tail can hold any number of those, and each would be in every record of the transactional id, so a bound would only make this rarer.
The transaction's number in each batch's header would be exact, but changes the layout that every write uses.

**Tests.** `a_skipped_commit_is_not_undone_by_a_later_skipped_abort` is expected to fail.
