# Writes were acknowledged in a journal file that had been deleted

Status: fixed, lost data

Fixed. Lost data. Found by the review by reading (storage, "Seen, and admitted").

**How it showed.** If the open journal file, or a controller's `metadata.log`, was deleted under a running node, writes went on into a file that no start would find.

**Cause.** An fsync succeeds on a file that has no name.

**Fix.** After each write the node asks whether the file still has a name. If not, it copies the file from its descriptor to a new one, before it acknowledges anything. So the earlier writes are saved too.

**Cost.** One `stat` call for each group commit.

**Tests.** `an_open_journal_file_that_is_deleted_is_restored_before_the_next_write_is_acknowledged` and `a_log_that_is_deleted_while_it_is_open_is_restored_by_the_next_write`, which fail without the copy.

**Review.** Read only. Nothing was found.
