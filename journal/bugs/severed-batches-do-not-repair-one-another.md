# Replicas that each have another uncommitted batch corrupt do not repair one another

Open. Lost data. What is left of [a corrupt uncommitted batch](corrupt-uncommitted-batch-ends-the-log.md).

**How it shows.** Every broker of a partition stops within a second of acknowledging some batches, and each disk has a different one of those damaged in more than one bit. The partition stays offline.
`hawser elect-unclean` then names and gives up the survivor's corrupt batch, although the other replicas have it. They keep it in an `*.aside` file if it follows their own corrupt batch.

**Cause.** Backfill fetches only what a replica knows to be committed, and a severed batch is no part of its replica's log.

**Fix.** In part: the later batches are no longer lost with it. While the partition is offline, a replica could fetch a corrupt batch from the others by its header, write it back, and be opened as a holder again. That has not been built.

**Tests.** `replicas_that_each_have_another_uncommitted_batch_corrupt_repair_one_another` is expected to fail.
