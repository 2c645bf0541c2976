# Replicas that have all lost uncommitted batches or journal entries do not repair one another

Open. Lost data. What is left of [a corrupt uncommitted batch](corrupt-uncommitted-batch-ends-the-log.md) and of [a journal without an outline](journal-without-an-outline-is-not-mended.md).

**How it shows.** Every broker of a partition stops within a second of acknowledging some batches, and each disk has a different one of those damaged in more than one bit. Or every disk has a bad sector in a journal that has no outline.
The partition stays offline. `hawser elect-unclean` then names and gives up what the survivor lacks, although the other replicas have it. They keep it in an `*.aside` file if it follows their own damage.

**Cause.** Backfill fetches only what a replica knows to be committed, and a severed batch is no part of its replica's log. An unclean election keeps one replica and replaces the others.
At level 3, without an outline, there is one more loss: batches stay in the `*.aside` files if no later entry shows the gap before them to be committed, or if their replica's creation was in the sector.

**Fix.** In part: the later batches are no longer lost with the damaged ones. While the partition is offline, a replica could fetch what it lacks from the others, a corrupt uncommitted batch by its header. That has not been built.

**Tests.** `replicas_that_each_have_another_uncommitted_batch_corrupt_repair_one_another` is expected to fail.
