# A mirror aborted a committed tombstone, if it misjudged how long it was behind

Status: fixed, wrong answer

Fixed. A tester stopped a copy that had an open transaction's tombstone. The source committed it, and purged both the tombstone and the marker. The copy gave it [a substitute](copy-misses-a-purged-marker.md) abort, and showed the deleted key beside later records.

**Cause.** Such a commit leaves the same log as an abort. The first fix halted a copy that had been behind for `delete.retention.ms`. That missed a config which was lowered and raised again, and a cluster that was down, and it halted sound copies.

**Fix.** The clock is gone. Before the hole is passed, the partition is compared as it would be with those transactions aborted and all else copied. It halts only if a key would then differ.

**Cost.** That partition copies nothing during the comparison.

**Tests.** `nor_does_it_pass_that_hole_if_tombstones_are_kept_for_long_by_then`, `an_aborted_tombstone_halts_no_copy_however_long_that_was_behind`.
