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

## Not built

In the order in which it should be:

1. **Retention after the promotion** counts from the copying, so history gets up to a second term. Backdating `appended_at` to the records' timestamps is right for a Kafka source, but would
   delete too early for a Hawser one, and the rule on tombstones reads that stamp. A mark in `Origin`, below which retention goes by timestamps alone, would do neither harm.
2. **The way back without copying everything.** The promotion should record each partition's end. `mirror reverse` at the old site would show and set aside what lies beyond, and make its topics
   copies. That is the first truncation of committed records, and the first writable topic to become read-only, so it needs the model checker.
3. **`verify`.** A broker would give each source batch's `Likeness`, and compacted topics would be compared by their latest values, as replicas are.
4. **ACLs and quotas.** Each needs a mark like that on offsets, or a revocation at the source could not be followed. A DENY that Hawser cannot express must stop the copy.
5. **The simulator** has no mirror. The fetcher is a state machine already, so it needs only a second cluster to talk to.
6. **The console** can draw `/api/mirrors`. Flink has not been run. A return to Kafka has no tested recipe.

Known limits: a mirror yields to clients only by waiting for its own commits. A Hawser source hides a torn transaction only from `read_committed` readers, so its copy shows it. A full
disk stops a copy's log start too.
