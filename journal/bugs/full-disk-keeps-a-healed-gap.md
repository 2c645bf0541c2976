# A full disk keeps the gap of a sector or a file that can be read again

Open. A stall, and advice that loses an intact record if it is followed. A regression from [the checkpoint that a new gap asks for](restart-hides-a-gap-from-a-removal.md), found by a tester of that fix on real processes.

**How it shows.** The only replica of a record is on a full disk. Its sector cannot be read for a while, or its segment is moved away. The fault ends, and the broker is restarted.
Reads still stop at the gap for as long as the disk is full, and so does a move of the partition to another broker. `hawser status` offers only a lost disk's return or `hawser elect-unclean --accept-loss`, which gives the record up.
That happened in four runs of four. Before that fix, the restart brought the record back at once.

**Cause.** The checkpoint now has the gap, so without another replica only rereading closes it. That stores the batches anew, which a full disk refuses (`is_refused` in `storage/src/maintenance/fill.rs`).

**Fix.** None has been tried, for lack of time. The checkpoint stays, because the bug that it fixes lost data. Rereading could close the gap in place when it cannot store the batches, or the status could say that the disk must be freed first.

**Until then.** Accept no loss on a full disk: free space first. The record comes back at the next round of rereading, which took 16 s and 39 s in two runs. The pause between rounds doubles up to an hour, and a restart sets it back to `storage.scrub_pause`.

**Tests.** In `crates/storage/tests/disk/gaps.rs`, `a_full_disk_serves_a_file_that_was_put_back` is expected to fail. Without that checkpoint the file is served. `a_file_that_was_put_back_on_a_full_disk_is_served_once_space_is_freed` shows that nothing is lost.
