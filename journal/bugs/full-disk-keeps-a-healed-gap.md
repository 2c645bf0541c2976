# A full disk keeps the gap of a sector or a file that can be read again

Status: fixed, wrong answer

Fixed. A stall, and advice that loses an intact record if it is followed. A regression from [the checkpoint that a new gap asks for](restart-hides-a-gap-from-a-removal.md), found by a tester of that fix on real processes.

**How it shows.** The only replica of a record is on a full disk. Its sector cannot be read for a while, or its segment is moved away. The fault ends, and the broker is restarted.
Reads still stop at the gap for as long as the disk is full, and so does a move of the partition to another broker. `hawser status` offers only a lost disk's return or `hawser elect-unclean --accept-loss`, which gives the record up.
That happened in four runs of four. Before that fix, the restart brought the record back at once.

**Cause.** The checkpoint now has the gap, so without another replica only rereading closes it. That stores the batches anew, which a full disk refuses (`is_refused` in `storage/src/maintenance/fill.rs`).

**Fix.** A batch that can be read again is served from where it lies, which needs no write. The disk tries when it opens, and then every few seconds. [Why.](../marks-of-damage.md)

**Tests.** `a_full_disk_serves_a_file_that_was_put_back`.
