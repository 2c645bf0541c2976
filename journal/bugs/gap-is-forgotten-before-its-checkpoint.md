# `remove-broker` can remove the only complete replica if the one with a gap stopped before its next checkpoint

Open. Lost data (P39). What is left of [a restart that hid a gap](restart-hides-a-gap-from-a-removal.md). Found by reading that fix.

**How it shows.** A broker finds a corrupt batch and reports the gap, but stops before a checkpoint has it. After its restart it passes for complete until the batch is read again, like any replica whose corruption nobody has met yet. An absent broker with the only intact copy can then be removed.
At feature level 3 that checkpoint is begun at once, so the broker must stop within moments, or its disk have no room for one. At level 2 it comes only once a journal file is sealed.

**Cause.** A gap is reported before it is durable. At level 2 no checkpoint is asked for, on purpose: it cannot say where the batches lay, so it would give up for good those of a sector that was unreadable only for a while.

**Fix.** None has been built for this part. Holding the report back until the checkpoint would only leave the controller unaware for longer. The controller could keep a reported gap until the replica says that it was filled, which needs a new field, and would not outlast a failover.

**Until then.** Keep a removed broker's disks until `hawser verify` passes. The record comes back if that broker is started again.

**Tests.** `so_does_one_that_was_reported_just_before_a_crash` and `so_does_one_at_feature_level_2` in `crates/storage/tests/disk/gaps.rs` are expected to fail.
