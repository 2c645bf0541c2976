# `hawser verify` said that all agree although a replica of a compacted topic lacked a key's latest record

Status: fixed, wrong answer

Fixed. A wrong answer. The review found it by reading.

**Cause.** On a topic that was ever compacted, any record could be missing from any replica.

**Fix.** The command works out each key's latest committed value on each replica, and they must agree. Before it reports a difference it reads what was written meanwhile,
since a later record would excuse it.

**Cost.** About 150 bytes of memory for each key of the partition that is being compared.

**Tests.** `a_replica_may_lack_a_replaced_record_but_not_the_latest` and three more beside it. They test new code, so they have not been run without it.

**Review.** Replicas of a compacted topic still agreed if a record differed only in its headers or its timestamp. Whole records are now compared, and `a_changed_header_or_timestamp_is_a_difference_even_on_a_compacted_topic` failed before that.
For false alarms, the command was run 517 times against real brokers that compacted eagerly, under plain, committed and aborted writes and tombstones, and raised none.
Read only: on such a topic it does not report a marker that only some replicas lack, since compaction removes markers too, nor a missing record of a transaction that is still open.

**Second review.** Three brokers compacted at different paces, so that their disks held 61, 82 and 182 MB, under compression, headers, both kinds of timestamp and transactions. 406 runs raised no alarm, the last two after a broker was rebuilt.
But [a slow run did](verify-blames-compaction.md). And replicas were compared only with the first, so two could differ in a record that the first had dropped. Every pair is now compared, and
`two_replicas_differ_even_if_the_first_has_dropped_the_record` fails without that. Read only: on such a topic, batches that differ only in their producer or epoch still agreed. That and the markers [have been fixed](verify-misses-a-lost-marker.md).
