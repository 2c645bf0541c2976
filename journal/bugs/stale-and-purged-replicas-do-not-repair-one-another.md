# Two damaged replicas do not repair one another if one has purged tombstones beyond where the other has been compacted

Status: fixed, wrong answer

Fixed. A stall, which deletes nothing. Found by a tester of the core, with real processes.

**How it shows.** Two replicas are corrupt in different batches, and no third is complete. One has purged tombstones. The other has not been compacted that far, because it was restored from an older image.
Neither gap is filled, and a fetch at the leader's gap gets `KAFKA_STORAGE_ERROR`. `hawser status` says that the cluster is healthy, since no gap is common to all, and `hawser elect-unclean` is refused, since there is a leader. No way out is known, short of a complete replica.
A move that waited for two minutes under random damage, with no older image, may have had the same cause. That was not confirmed.

**Cause.** The purged replica refuses the stale one's chunk, which may hold a record whose tombstone it has purged. The stale one would have to discard all that it has before the purge to take the other's chunk, and does so only for a source that is complete.
Nor can it catch up, since a replica compacts nothing after its first gap. All of that is in `Log::admit` and `Log::compact`.

**Fix.** A replica takes a batch from any other if it has the very header of the one that it lost, and tries that before it discards stale records. If the header is lost too, the status lists the partition, and `elect-unclean` gives the batch up and replaces the stale replica. [Why.](../marks-of-damage.md)

**Tests.** `a_replica_from_before_a_purge_and_a_purged_one_repair_one_another` and `a_gap_that_only_a_stale_replica_could_fill_shows_in_the_status_and_can_be_given_up`.
