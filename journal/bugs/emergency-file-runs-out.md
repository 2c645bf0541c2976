# Deleting a topic does not free a full disk whose journal files hold uncommitted batches

Open. A stop. What [the emergency file](full-disk-has-no-room-to-sort.md) has left.

**How it showed.** In a test, each journal file of a full disk holds an uncommitted batch of a tiny log. A quarter of the data is deleted, and the disk stays full. With those batches committed it is freed.

**Cause.** Only committed batches are sorted, so such a file cannot be freed. Copying its other batches takes space and gives none back.

**Fix.** None yet. Uncommitted batches would have to be written again at the journal's head. On a cluster it takes several partitions that cannot commit, each since another time.

Another program that takes every freed byte at once keeps a disk full too. No cure is possible for that, since the file system gives those bytes to whoever asks first.
`a_delete_frees_a_full_disk_although_another_program_took_each_freed_byte_for_a_while` shows that the disk recovers afterwards, if the program struck between the disk's jobs and not within one.

**Tests.** `a_delete_frees_a_full_disk_although_its_journal_files_hold_uncommitted_batches` is expected to fail. `a_delete_frees_a_full_disk_although_its_journal_files_hold_many_tiny_logs` is its control.
