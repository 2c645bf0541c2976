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
| Retention after the promotion | A batch from Kafka counts as appended at its timestamp, [plus a segment](bugs/backfill-from-kafka-expires-at-the-promotion.md), and a Hawser [tells its batches' ages](bugs/retention-restarts-at-a-promotion.md), so segments roll and expire as they would have there, in the object store too | A mark in `Origin` would need a second rule in storage and a third in tiering, and would leave a week's history in one segment. The price is that wall clocks which are all ahead hasten that expiry |
| The way back | The promotion records each partition's *fork*. `reverse` shows what lies beyond, [sets the old topics aside](mirror-consent.md) by id, and copies them afresh | Cutting the old logs back would spare the copying. But it would be the first truncation of committed records, in replicas, producer state and objects |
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
- **That a topic stays uncompacted while it is compared.** Torture seed 4605 turned compaction on meanwhile, and a sound copy stopped. The source is now asked again before such a halt, and a Hawser whether it has ever compacted the topic: it may have done so only during a pause.
- **That a leader epoch which stays too low for 15 s shows a restore.** So does one stale listing before an outage, by reading. The source must now have given ten.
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

    hawser-bench mirror --data /dev/shm/m --seconds 3 --rounds 3 --systems hawser --gigabytes 3      # and kafka
    hawser-bench mirror --data /dev/shm/m --seconds 3 --rounds 3 --systems hawser --gigabytes 1.5 --rate 50000 --partitions 20000

Both clusters were on one quiet machine of 32 cores, with three brokers each, or four for Kafka's 20,000 partitions. Each round copies the same source, which the live load makes longer, to a new cluster.
Every event was read back from the copy. The window then began at 2 MiB. The host's other tenants disturbed the last row.

| source | consumer, MB/s | history, MB/s | a client's p99 meanwhile, ms | median lag, ms | worst lag, ms | comparison, s | promotion, s |
|---|---|---|---|---|---|---|---|
| Hawser, before the changes below | 1,545; 2,064; 2,204 | 288; 545; 588 | 136; 54; 52 | 12; 11; 11 | 53; 48; 48 | 3.6; 4.6; 4.8 | 2.0; 2.2; 2.2 |
| Hawser, in turns with that | 1,876; 2,047 | 744; 844 | 116; 129 | 13; 12 | 51; 48 | 4.5; 4.6 | 2.0; 1.9 |
| Kafka | 2,266; 2,303; 2,280 | 949; 994; 1,009 | 115; 141; 103 | 3; 2; 2 | 39; 81; 42 | 3.6; 3.9; 4.1 | 2.0; 2.0; 1.9 |
| Hawser, 20,000 partitions | 778; 1,662; 1,808 | 490; 544; 623 | 106; 158; 128 | 4; 2; 15 | 96; 123; 181 | 4.3; 4.6; 5.1 | 2.5; 2.3; 2.2 |
| Kafka, 20,000 partitions | 1,767; 2,104; 1,926 | 436; 592; 539 | 139; 116; 120 | 10; 6; 7 | 268; 88; 154 | 5.2; 4.8; 5.1 | 2.5; 2.5; 2.5 |

The second row's third round was cut off by its time limit. The history's time runs from `create` to a successful `status`, so it includes creating the topics. The lag is that of each topic's twelve busiest partitions.
The consumer's rate is the roofline, though the copy also writes three replicas. The targets are 500 MB/s, 1 s and 5 s; the first round over 20,000 partitions missed the first, from either source.

The benchmark had seemed to hang. It did not: it takes three sources by default, needs about 50 s for each, printed nothing meanwhile, and had been given 40 s.
An error that had not been captured is still unknown. Two were met since: the kernel killed a broker when 1 GB of history in memory outgrew a limit of 16 GB, and `--device` put the two clusters on separate networks.

| change | why | gain |
|---|---|---|
| A window for each fetcher, from 1 to 32 MiB, which shrinks when a commit takes over 100 ms | Two clusters of one size place leaders alike, so each broker had one fetcher, with one commit of 8 MiB at a time | The first two rows, together with the changes below. **A client's p99 on fast disks is twice** that of the old build's better two rounds |
| `status --wait` surveys rarely while records are missing | It asked both clusters for every offset five times a second | Not timed by itself |
| A survey asks all brokers at once, and `promote` sleeps out the quiet time | From Kafka's 20,000 partitions a promotion took 6.4 s, on four busy cores | Not timed by itself |

On cloud volumes (`--device cloud --gigabytes 0.5`, four busy cores) the device is the limit: 108, 109 and 111 MB/s before, and 112, 106 and 108 after. A client's p99 went from 140, 292 and 283 ms to 180, 164 and 167.
More fetchers for each of the source's brokers were rejected by argument: they would cost connections and sessions while idle, and yield less.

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

Known limits: a mirror yields to clients only once commits take 100 ms. [A later entry](mirror-difference.md) changes how compaction, groups, rights and the way back are handled.
