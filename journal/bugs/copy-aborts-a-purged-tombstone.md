# A mirror can abort a committed tombstone, if it misjudges how long it was behind

Open in one case. The copy shows a deleted key, until its comparison halts it. An unforced promotion waits for that comparison, and is refused.

**How it showed.** A tester paused a mirror that had an open transaction's tombstone. The source committed it, and purged both the tombstone and the marker. The copy gave it [a substitute](copy-misses-a-purged-marker.md) abort, and went on.

**Cause.** Such a commit leaves the same log as an abort.

**Fixed** if the copy knows that it has been behind for `delete.retention.ms`. It then halts before the hole.

**Open,** by reading, if that config was lowered and raised again unseen, or if the source is Kafka and the copy's whole cluster was down, so that its time stood still.
Halting whenever the records are gone would cure it, but would stop a changelog each time that compaction overtakes its copy.

**Test.** `a_copy_halts_before_the_hole_that_hides_the_commit_of_a_purged_tombstone`. The open case has none.
