# `hawser verify` can miss a replica's deleted value, if the others purge its tombstone during the run

Open. A wrong answer, for one run. Caused by [a fix](verify-blames-compaction.md), and found by its reviewer.

**How it shows.** A replica has lost a key's newer value and its tombstone, and so keeps an older value. The command reads the newer value from another replica, which then removes that and the tombstone before the command comes to it.
The command says that all agree. The next run reports the difference, since only the older value is left.

**Cause.** Before it reports a key, the command asks only for the newest value that it has read, and drops the key if that is gone.

**Fix.** None yet. It should ask each replica for the value that it read there, and drop the key only if all are gone.

**Tests.** `a_deleted_value_is_reported_though_the_newer_one_has_since_been_compacted` is expected to fail. It was not tried with real brokers.
