# A corrupt batch that the last replica did not know to be committed ended its log

Status: fixed, lost data

Fixed. Lost data. What was left of the review's K9, for damage that is wider than one bit.

**How it showed.** Many batches are acknowledged together, and the broker stops before it has noted that they are committed, which takes up to a second. The other replicas are lost, and a sector of the first batch
is damaged. The log then ended before that batch, although the later ones were intact. If the damage was in the journal's last group commit, that took no operator.

**Cause.** A replica holds every uncommitted batch in memory, so it has no way to express a gap among them. Recovery cannot call them committed, since a leader might then have to truncate them.

**Fix.** The log still ends before the corrupt batch, but the disk keeps that batch and the later ones, as *severed* batches, until the replica has a leader. The replica reports them to the controller.
An unclean election counts them in, and writes off the corrupt ones. The new leader appends them all again, each corrupt one with its header and no records, and they commit as any others do.
No other replica outlives that election, so an empty batch never stands in for one that could be fetched. Keeping it in a follower's log was rejected for that reason.
If every holder's journal has a damaged end, none can show that severed batches were never acknowledged, so the controller waits for the operator.

**Cost.** That wait: such a partition used to go on by itself, without the batches. A replica with severed batches reports its lost tail at every opening until it has had a leader.
One more field in a candidate's report, so this needs feature level 3. A batch that is [corrupt here and severed on another replica](damaged-replicas-do-not-repair-one-another.md) was still lost, until a later fix.

**Tests.** `a_corrupt_batch_that_the_last_replica_did_not_know_to_be_committed_costs_only_itself` fails if the leader does not append them, or the controller does not wait.
`the_batches_after_a_corrupt_uncommitted_one_are_reported_until_the_log_goes_on` replaces the expected failure, which asked for a tail with a hole in it. `a_corrupt_uncommitted_batch_costs_nothing_while_another_replica_has_it`.

**Review.** The stories, the review's cases on damage and elections, and three seeds each of power cuts, bad sectors and bit rot passed. After each power cut the partitions went on unaided.
The wait was only read: a torn write is in no outline, so it leaves neither a damaged end nor severed batches. Nothing was found.

**Second review.** In a story, the new leader lost power at each of its first eight disk operations after the unclean election. Every intact batch was kept, but after the earliest cuts it took a second unclean election.
