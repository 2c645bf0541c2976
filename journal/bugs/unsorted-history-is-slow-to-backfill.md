# One quiet replica's unsorted history is slow to read

Status: not fixed

No bug, but the cost of [writing a batch only once](../log-structured.md) on a busy disk. The rest of the review's R2, whose other part [is fixed](backfill-crawls-through-removed-offsets.md).

Replicas that are read together [share one pass](../sweeps.md). This is what remains for one that is read alone.

Until it is sorted, a replica's history lies in the journal in as many pieces as it had group commits. Reading it takes a read for each piece, or else the reading of every other replica's batches too.
Sorting the replica before its move would have to make the same reads. A gap cannot grow, so the backfill does end. No speed is promised for it, and [the measurements](../../docs/performance.md) give 4 to 7% of a cloud volume's bandwidth.

`unsorted_history_takes_about_one_read_for_each_group_commit_that_it_was_part_of` keeps it near that floor: 200 pieces took 369 file operations of all kinds.
