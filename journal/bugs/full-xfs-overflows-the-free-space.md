# A full XFS could take every disk on it offline

Status: fixed, other

Found when `full_file_system::xfs::retention_frees_space_however_long_it_has_been_full` failed once in a full run. It lost nothing.

**How it showed.** The brokers' journal threads panicked within 2 ms of each other, as they added the reserve's size to the free bytes, and each disk was taken for failed.

**Cause.** That sum overflows only if the file system reports close to 2^64 free bytes. A negative count of free blocks, read without its sign, would do that. The count itself was not logged, so this is inferred.

**Fix.** A negative count is 0, and no figure of a file system is large enough to overflow that sum.

**Test.** `a_negative_count_of_free_blocks_is_a_full_disk`. The real case was not staged.
