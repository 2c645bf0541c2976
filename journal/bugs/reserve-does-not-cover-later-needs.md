# A full disk can need an operator, if its need for a reserve arises only once it is full

Open. A stop, which loses nothing (P35, P87). Found by reading the manual against the promises, where it stood as [a limit](../../docs/limits.md#disk-space).

**Cause.** The reserve is sized by what the disk holds, and cannot grow on a full one. So it does not cover the large segments of a topic that becomes compacted only then, or [a checkpoint with over 40,000 new gaps](gaps-keep-a-disk-full.md).

**Tried.** To show the first on real processes, with one topic that filled disks of 512 MB and 2 GB, and a half or a quarter of its records replaced. Both disks freed themselves. No fix has been tried.

**Test.** `so_it_does_if_the_topic_becomes_compacted_only_once_the_disk_is_full` is expected to fail.
