# A journal file of size zero crashed its broker at every start

Status: fixed, other

Fixed. A crash. The review's storage 2.

**How it showed.** Ten seconds after each start the broker aborted, and took its sound disks with it.

**Cause.** The sorter planned to read no bytes of that file, and subtracted one from the end of that range. Any panic ended the process.

**Fix.** The sorter plans no empty read. For the class, a panic while a disk is checked, recovered or worked on is logged and takes only that disk offline. So does one in the controller's store.
The lock of a disk's state machine remembers a panic, so that no other thread checkpoints what it left half done.
A failed allocation cannot be caught, so a checkpoint is no longer read beyond its contents, however large its file has become.

**Cost.** None.

**Tests.** `a_journal_file_that_is_cut_to_nothing_is_sorted_as_a_gap` panics without the fix. `a_panic_in_a_disks_work_takes_only_that_disk_offline` covers the class.
`a_checkpoint_file_that_has_become_larger_than_any_memory_is_still_read` covers the allocation.

**Review.** Nothing panicked in 1,568 runs of storage's test rig. Each file of a disk, and each pair but the two checkpoints, was cut to nothing, to a byte or to half, or
was deleted, with and without a restart. The catching of panics was only read.
