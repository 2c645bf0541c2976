# `hawser verify` could miss a replica's deleted value, if the others purged its tombstone during the run

Status: fixed, wrong answer

Fixed. A wrong answer, for one run. Caused by [a fix](verify-blames-compaction.md), and found by its reviewer.

**How it showed.** A replica had lost a key's newer value and its tombstone, and so kept an older value. The command read the newer value from another replica, which then removed that and the tombstone before the command came to it.
The command said that all agree. The next run reported the difference, since only the older value was left.

**Cause.** Before it reported a key, the command asked only for the newest value that it had read, and dropped the key if that was gone.

**Fix.** It asks each replica for the value that it read there, and drops the key only if all are gone.

**Cost.** For each key that is still in doubt, a fetch of one batch from each replica in place of one.

**Tests.** `a_deleted_value_is_reported_though_the_newer_one_has_since_been_compacted` was expected to fail, and passes.

**Review.** Three real brokers compacted eagerly, and purged tombstones after 0.1 and 3 s, while plain and transactional producers wrote 555,000 records and tombstones. None of 707 runs of the command raised a false alarm.
