# A full file system stopped a controller whose metadata grew, or that could not overwrite in place

Status: fixed, other

Fixed. A stop. The review's R8.

**How it showed.** On a copy-on-write file system, or if the metadata doubled on a full one, the controller's reserved space did not help, and nothing could then be deleted.

**Cause.** The store reserves space by allocating its files ahead, and overwrites them in place.

**Fix.** The store also keeps `metadata.ballast`, as large as one of its files. A write that finds no space frees half of it and tries again, until none is left.
Each snapshot takes back what it can. A file system that stays full can still use the ballast up, and the controller then waits for space as before.

**Cost.** The store takes half as much space again: about 1.3 MB, and three times the metadata.

**Tests.** `a_full_disk_takes_metadata_that_grows` was an expected failure, and passes unchanged. It has not been tried on a copy-on-write file system.
`a_log_that_outgrows_its_file_on_a_full_disk_waits_for_space` now writes twice as much, to outgrow the ballast too.

**Review.** At level 2 the previous release opened five stores that had ballast, and this one opened them again afterwards. The rest was read only. The changed test is as strict as before.
