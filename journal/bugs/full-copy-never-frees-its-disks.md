# A copy on full disks never freed them

Status: fixed, other

Fixed. A tester filled two followers' disks and deleted nearly everything at the source. After 75 s the copy still started at 0.

**Cause.** A partition that took no records was not fetched, so it never heard of the source's log start, and its broker would have refused that too.

**Fix.** Such a partition is fetched every 3 s all the same, after the usual check of its history. The broker moves the log start before it refuses the records.

**Cost.** One wasted fetch each time.

**Test.** `a_copy_that_takes_no_records_still_follows_its_sources_log_start`.
