# Deleting a topic does not free a full disk if uncommitted batches that exceed a journal file are spread over many

Open. A stop. What [writing uncommitted batches again](uncommitted-batches-keep-a-disk-full.md) has left. Found by a developer or a reviewer; which of them was not recorded.

**How it shows.** In a test, one log goes on writing and never commits, so every journal file of a full disk holds some of its batches. A quarter of the data is deleted, and the disk stays full.
With the default size of journal files, it takes 56 MiB of uncommitted batches in the logs that begin in one file.

**Cause.** A log's uncommitted batches must lie in the journal in order, so they can only be written again all at once. The emergency file has no space for that beside the sorting.

**Fix.** None yet. They would have to move piece by piece, which needs a new kind of journal entry that readers and recovery both follow.

Another program that takes every freed byte at once keeps a disk full too. No cure is possible for that, since the file system gives those bytes to whoever asks first.
`a_delete_frees_a_full_disk_although_another_program_took_each_freed_byte_for_a_while` shows that the disk recovers afterwards, if the program struck between the disk's jobs and not within one.

A full disk whose journal is damaged stays offline if its `standby` and `emergency` files are both used up, since [recovery needs a new journal file](damaged-full-disk-does-not-open.md).
It serves no reads, and no deletion reaches it. It loses nothing more, and opens once something else frees space. Storage's model test met that in 1 of 2,000 runs, and excuses it. No cure has been tried.
So does a disk without an `emergency` file that was stopped while [a group commit waited for its note](full-copy-on-write-disk-passes-for-damaged.md), on a file system that copies on write.

**Tests.** `a_delete_frees_a_full_disk_although_an_uncommitted_tail_is_larger_than_a_journal_file`, `it_opens_although_its_emergency_file_is_used_up` and `a_full_disk_with_a_damaged_journal_opens_although_its_emergency_file_is_used_up_too` are expected to fail.
`a_damaged_disk_that_had_no_space_to_open_keeps_its_batches_and_reports_the_damage_later` passes.
