# A full disk can need an operator, if its need for a reserve arises only once it is full

Status: open

Open, and fixed in part. A stop, which loses nothing (P35, P87). Found by reading the manual against the promises, where it stood as [a limit](../../docs/runbooks/disk.md#a-disk-is-full).

**Cause.** The reserve is sized by what the disk holds, and cannot grow on a full one. So it does not cover the large segments of a topic that becomes compacted only then, or [a checkpoint with over 40,000 new gaps](gaps-keep-a-disk-full.md).

**Tried.** To show the first on real processes, with one topic that filled disks of 512 MB and 2 GB, and a half or a quarter of its records replaced. Both disks freed themselves.

**Fixed for large disks.** The reserve now holds the largest segment of any topic, but takes for that at most a 32nd of what the disk holds, less one journal file. With the defaults that covers a disk that holds 34 GiB, and costs it up to 1 GiB.
A disk that is within that of full at the upgrade counts as full.

**Why not for the rest.** On a disk of two segments, the same reserve would take a third of the space for a change that may never come. Copying a segment piece by piece needs [a new journal entry](../space-grants.md).
Gaps have no bound to reserve for, and the other ways to make their checkpoint fit [were rejected](../space-grants.md#a-checkpoint-that-outgrows-the-reserve).

**Tests.** `so_it_does_on_a_large_disk_if_the_topic_becomes_compacted_only_once_that_is_full` fails without the fix. `so_it_does_if_the_topic_becomes_compacted_only_once_the_disk_is_full` is expected to fail.
