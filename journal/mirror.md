# A mirror that keeps offsets

2027-01-08. Current. [The runbook](../docs/runbooks/migration.md) says how it is used. Only the chosen design was built; the others were rejected by argument.

## The problem

Applications ran on Hawser, but no team could bring them: MirrorMaker 2 renumbers records, which breaks Flink's checkpoints, and Kafka Streams' state could not come at all.
There was no second site either.

## The design

Each partition's leader fetches from the source as a consumer, and appends the batches at their own offsets. Replication, failover, moves, compaction and storage see an
ordinary log, and needed no change. The seams are one append, three metadata records, and the refusal of writes.

| question | chosen | rejected, and why |
|---|---|---|
| Who fetches? | The leader's own process, on blocking threads, one for each of the source's brokers | A separate program needs a privileged Produce at an offset, and a failover of its own. An async client would have been a second client |
| Holes | A batch without records covers each, so logs stay contiguous | Real holes in the tail would touch every part of replication and storage |
| Leader epochs | A copied batch gets this cluster's. The source's takes the place of its fingerprint, and groups' offsets are stored without one. So none ever crosses | Raising ours to the source's takes the controller at each of the source's elections. A table in the metadata does too, and can disagree with a truncated log |
| Idempotent producers | Their batches leave no producer state | Keeping it lets a new producer's batch pass for a retry. The price is that a producer must be restarted |
| Transactional ids | Kafka's are kept, since Hawser issues none below 2^62. Another Hawser's are hashed into a range that no cluster issues, in body and header | The header alone will not do, because consumers match aborts by the body |
| Promotion | One metadata entry. Each leader then aborts any open transaction whose id no Hawser issues | Sealing each partition first needs a state to recover, and waits for offline partitions |
| Retention | The copy follows the source's log start, and has none of its own | Its own would delete what the source keeps, or keep what it deletes |
| Groups | Each coordinator copies its own, clamped to the copy's end. A flag in the record marks a copied offset, and only such a one is replaced | "Only forwards" skips records after a reset at the source. "Only while empty" rewinds a group that has moved here and is being restarted |
| Retention after the promotion | A batch from Kafka counts as appended at its timestamp, and a Hawser [tells its batches' ages](bugs/retention-restarts-at-a-promotion.md), so segments roll and expire as they would have there, in the object store too | A mark in `Origin` would need a second rule in storage and a third in tiering, and would leave a week's history in one segment. The price is that wall clocks which are all ahead hasten that expiry |
| The way back | The promotion records each partition's *fork*. `reverse` shows what lies beyond, deletes the old topics by id, and copies them afresh | Cutting the old logs back would spare the copying. But it would be the first truncation of committed records, in replicas, producer state and objects |
| ACLs and quotas | The mirror records those that it last saw, and removes what the source drops. A denial that Hawser cannot express stops them all | Making both clusters equal would delete this cluster's own. Copying once would miss a revocation |
| Caught up | The command line surveys the copy over Kafka's protocol, and a broker the source | The brokers' own figures are not confirmed, and so are only for metrics |

A fetcher keeps nothing. After any error it reads the last batch of the local log, has the source confirm that batch's epoch, and fetches that batch again to compare it.

## Wrong guesses

- **That epochs show every truncation.** A source that is restored as a whole uses them again. Hence the comparison of the last batch. That too passes a source
  that rewrites that very batch, or has compacted it since. Hence the comparison of everything.
- **That equal end offsets allow a promotion.** A diverged partition can have the same end for the seconds before its halt is recorded. So every leader must also have fetched since the source fell quiet.
- **That any deletion beyond the copy's end must halt it.** Kafka Streams purges its repartition topics every 30 s, up to a moment ago, so any failover could have halted them. They are known by
  their names and their lack of retention. Lack of retention alone would have hidden an operator's DeleteRecords.
- **That a group with a member here has moved.** It may read other topics at the source, whose offsets then stood still unnoticed.
- **That a marker needs no guard.** A transaction that only names a read-only partition would have had its marker take an offset there.

- **That an old stamp is enough to expire a record.** Nothing counted as older than the cluster, and a migration's cluster is new. That floor is now set only when a salvage begins the count again.
- **That a topic stays uncompacted while it is compared.** Torture seed 4605 turned compaction on meanwhile, and a sound copy stopped. The source is now asked again before such a halt.
- **That time can tell whether a hole held a tombstone.** A copy halted if it met a hole after more than `delete.retention.ms` behind, and each batch kept how much of that was left.
  That rule needed two fixes, still missed a setting that was lowered and raised again, and halted copies that lacked nothing. The comparison replaced it.

## Comparing both sides

Fetching cannot see a restore of the whole source, or what a hole held. So a leader trusts a copy only if it was empty, or was compared record by record, since the last of:
its own election, a hole, and a break in its sight of the source. An unforced promotion needs every partition trusted, and a watched mirror already is.

| question | chosen | rejected, and why |
|---|---|---|
| When? | In the background, once trust is lost | At the promotion, it would keep the applications down for hours |
| What is sight? | An unbroken chain of connections to the source's brokers, since a restore ends them all | Each fetcher's own connection would cost a comparison at every restart of a source's broker. A short gap in time is a guess |
| Where is trust kept? | In the leader's memory | In the log or the metadata it would spare a new leader the comparison, but one broker's sight would have to be joined to another's, across clocks |
| Compacted topics | Only keys with a record on one side are followed, and two passes must agree on a difference | A table of all keys takes memory for each. One pass is fooled by a purge that overtakes it |

The check of the last batch stays. It stops most diverged copies before they take a record of the other history, which matters to a forced promotion.

## Speed

`hawser-bench mirror --data /dev/shm`, with three brokers on each side, all on one machine of 32 cores. Three runs each; every event was read back from the copy.

| source | consumer, MB/s | history, MB/s | median lag, ms | worst lag, ms | promotion, s |
|---|---|---|---|---|---|
| Kafka, 400 partitions, 3 GB, 100,000 events/s | 1,965; 2,332; 1,904 | 361; 810; 724 | 2; 4; 13 | 47; 66; 56 | 2.1; 2.2; 2.3 |
| Hawser, the same | 1,510; 1,726; 1,520 | 394; 440; 418 | 12; 12; 18 | 51; 58; 60 | 2.3; 2.0; 1.9 |
| Hawser, 20,000 partitions, 1 GB, 50,000 events/s | 911; 775; 790 | 234; 227; 217 | 17; 24; 28 | 111; 166; 199 | 2.4; 2.7; 3.5 |

The history's time runs from `create` to a successful `status`, so it includes creating the topics. The lag is that of the twelve busiest partitions. The consumer's rate is the roofline.

Those runs asked for 4 MiB of each partition, which a Hawser source sets aside whole, so a fetch brought one partition's history. Each partition's share now follows what it last brought. That has not been measured.

## Hazards

Eleven ways in which other mirrors have gone wrong, and the test of each. The torture variety `mirrored` adds random faults at both sites.

| hazard | test |
|---|---|
| 1. Both clusters issue one producer id, so a new write passes for a retry | `a_write_after_the_promotion_does_not_pass_for_a_retry_of_a_copied_one` |
| 2. Rewritten ids collide in a chain, or on the way back | `transactions_keep_their_outcomes_through_a_chain_of_sites_and_back_to_the_first` |
| 3. A group's offset carries the source's leader epoch | `a_copied_offset_has_no_leader_epoch_lies_within_the_log_and_stays_after_the_promotion` |
| 4. It lies beyond the copy's end | the same |
| 5. A stale offset is copied over a live one | `groups_follow_the_source_within_the_copy_until_they_move_here` |
| 6. A transaction is open at the failover | `a_forced_promotion_names_and_aborts_open_transactions_even_if_the_leader_dies_at_once` |
| 7. A new leader trims what the source keeps | `live_applications_move_in_from_kafka_with_every_record_at_its_old_offset` |
| 8. An idle partition is never trimmed | `a_copy_follows_new_topics_partitions_configs_and_log_starts` |
| 9. The source loses its tail, and reuses offsets | `a_kafka_that_loses_expires_or_re_creates_a_topic_stops_only_that_one` |
| 10. Both sites have written at the same offsets | `a_site_that_is_lost_fails_over_and_comes_back_with_its_offsets` |
| 11. That fork lies in tiered data | `a_failover_is_reversed_although_its_fork_has_left_both_sites_disks_for_the_object_store` |

## Not built

1. **Trust that outlives a leader.** A rolling restart here has the whole copy compared again.
2. **The way back without copying everything.**
3. **The simulator** has no mirror.

Known limits: a mirror yields to clients only by waiting for its own commits. A full disk stops a copy's log start too. An ACL that the source drops goes here too, even if it had also been made by hand.
