# Replicas that had each lost another uncommitted batch did not repair one another

Status: fixed, lost data

Fixed. Lost data. What was left of [a corrupt uncommitted batch](corrupt-uncommitted-batch-ends-the-log.md). Found by a developer or a reviewer; which of them was not recorded.

**How it showed.** Every broker of a partition stops within a second of acknowledging some batches, and each disk has a different one of those damaged in more than one bit.
The partition stayed offline. `hawser elect-unclean` then gave up what the survivor lacked, although the other replicas had it.

**Cause.** Backfill fetched only what both sides knew to be committed, and a severed batch is no part of its replica's log. A replica with one also stopped being a holder, so nothing but an unclean election could choose it.

**Fix.** An epoch and an offset identify one batch, so a request that names the epoch is also served from a source's severed batches, and from its uncommitted ones while there is no leader.
A replica without a leader asks the others for each of its corrupt batches, and takes a batch whose header equals its own. With the last of them, its severed batches return to its log.
It stays a doubtful holder, and the metadata notes how far it had come. A comparison counts it only once it is there again. A follower keeps its severed batches in memory until it has those offsets, since its leader may have a gap there.

**Cost.** A comparison waits up to 10 s for a severed tail that is longer than the winner's log. If that cannot be mended, the winner skips offsets. Three more fields, so this needs feature level 3.

**What still needs an operator.** A batch that is corrupt on every replica, which is all that the election then gives up. And a bad sector in [a journal without an outline](journal-without-an-outline-is-not-mended.md) on every disk,
since none can then show where the log ended. Those replicas fill one another's gaps while they wait, so the election loses nothing that lies before their common end.

**Tests.** `replicas_that_each_have_another_uncommitted_batch_corrupt_repair_one_another` was the expected failure, and now has fifteen cases. See also `replicas_that_have_mended_their_tails_skip_no_offset`, `a_power_loss_while_the_tails_are_mended_costs_no_batch`,
`an_unclean_election_gives_up_only_the_uncommitted_batch_that_is_corrupt_everywhere`, `a_leader_fills_its_gap_with_a_batch_that_a_corrupt_one_had_severed_from_a_follower` and `bad_sectors_in_three_journals_without_outlines_cost_no_record`.

**Review.** Every user of a partition's holders was read. One [took a severed replica for an intact one](last-intact-replica-removed-beside-severed-ones.md), which is fixed. A severed replica now also counts as one of
the two reports that `controller.comparison_wait` asks for. Reading found no way to mend in a batch of another history. A mend needs an equal header. A backfill names the epoch from its own epoch cache, which is
a guess only after a rebuild of the producer state, and the unclean election that installs that leaves no other replica. The model check has no severed tails, so only the simulator covers them.
