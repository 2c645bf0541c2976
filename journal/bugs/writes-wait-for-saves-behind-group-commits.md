# On slow disks, a write waits for three group commits while the metadata changes

Status: fixed, other

Fixed. A stall, which came with [the file of the metadata](../metadata-on-two-disks.md). Found by torture, in seeds 7310002 (`crowded`) and 7310020 (`careless`).

**How it showed.** Every read, write and fsync takes 100 ms, while replicas move. Writes outlasted their clients' 2 s, and were repeated.

**Cause.** Saves of the metadata (two operations) took turns with group commits (four) on the journal's thread. A write that rested on a new change waited for the save that was queued,
for its own save, and for the group commit before and after each. That is up to 2 s, against 0.8 s without saves.
The fixed-size journal and the reserve add no operation to a group commit. A change of journal files takes 10 instead of 9. All these were counted in the code.

**Fix.** Saves have a work queue of their own. The broker holds writes back as before. It watches each of the two queues for a stall, or the work of one would hide a hang of the other.

| seed 7310020, one run each on a busy machine | median write | 90th percentile |
|---|---|---|
| `5c5b1b09`, with the metadata in every journal | 1.6 s | 2.6 s |
| `fea3ed82`, with saves on the journal's thread | 6.5 s | |
| with saves on their own thread | 2.3 s | 6.2 s |

What is left is the wait for one or two saves. Two cures for that were only reasoned about. Holding back only the replicas that a change concerns would reorder a disk's writes.
Letting a disk order a write behind its own save would help only the two disks with a copy.

**Tests.** `a_save_waits_for_no_group_commit` failed before. `saves_do_not_hide_a_hung_journal` and `group_commits_do_not_hide_a_hung_save` check the watch.
Seed 7310002 passed in its one run since. Seed 7310020 fails by [another stall](coordinator-loads-slowly-from-a-slow-disk.md).
