# Deleting a topic does not free a full disk if uncommitted batches that exceed a journal file are spread over many

Status: fixed, other

Fixed. A stop. What [writing uncommitted batches again](uncommitted-batches-keep-a-disk-full.md) has left. Found by a developer or a reviewer; which of them was not recorded.

**How it shows.** In a test, one log goes on writing and never commits, so every journal file of a full disk holds some of its batches. A quarter of the data is deleted, and the disk stays full.
With the default size of journal files, it takes 56 MiB of uncommitted batches in the logs that begin in one file.

**Cause.** A log's uncommitted batches must lie in the journal in order, so they can only be written again all at once. The emergency file has no space for that beside the sorting.

**Fix.** The [reserve](../space-grants.md) holds all uncommitted batches, and a rewrite is judged by all the files that it frees. Recovery's writes wait for space while the disk serves reads.

**Tests.** `a_delete_frees_a_full_disk_although_an_uncommitted_tail_is_larger_than_a_journal_file`, `a_damaged_disk_with_no_space_at_all_serves_reads_and_takes_writes_once_it_has_some` and `it_opens_although_its_reserve_is_used_up`.
