# Restored controllers used offsets again that a single absent holder had gone on to commit

Status: fixed, lost data

Fixed. Lost data. What was left of [records committed on two branches](records-committed-on-two-branches.md). Found by a developer or a reviewer; which of them was not recorded.

**How it showed.** A partition had two replicas and a minimum of one. One of its brokers was stopped, the controllers were backed up, and the other acknowledged a record.
After a blackout all the controllers were restored, and started without that broker. The stopped one led, and acknowledged another record at the same offset.
The same happened with a minimum of two, if the absent holder was given a new replica after the backup and that was absent too.

**Cause.** After a restart of the quorum a partition waited for absent holders only if they were at least two.

**Fix.** The rule (`controller/src/rules/rivals.rs`) applies if none of the partition's holders has kept running, one has not been heard since the quorum's restart, and it had enough others to commit with:
other unheard brokers, or replicas that are doubtful or behind and may be ahead of the new leader. The partition then waits until min ISR replicas run and no broker has turned up for 10 s, and its leader skips offsets.
If that replica has uncommitted batches, the partition waits for the absent holder or for `hawser remove-broker`. The model check showed that a skip is not enough there: the absent holder may have acknowledged other records at those very offsets.
A restarted replica is also no longer elected alone beside two unheard holders. It could cut back a crashed follower that had their records.

**Cost.** Only after the controllers and all of a partition's brokers have restarted. With a minimum of 1 and one broker absent, or a minimum of 2 and two absent, the partition is offline for 10 s and its offsets leap, or it waits for an operator.
With two of three holders absent, the third no longer serves reads. Records that only the absent holder has are passed over, as in any skip. A topic with the default settings and one dead broker paid nothing,
until [the fix for the case that was left](absent-holder-went-on-with-less-than-the-backup-requires.md).

The first form of this fix took a running broker whose only disk had failed for unheard, and so ignored its word for a complete replica. The review's case for K19 showed that
(`brokers_whose_only_disks_have_failed_vouch_for_a_replica_after_a_restart_of_the_quorum`).

**Tests.** `restored_controllers_do_not_use_the_offsets_of_one_absent_holder_again` was the expected failure. See also `restored_controllers_do_not_use_the_offsets_of_an_absent_holder_and_its_new_replica_again`, and the model's
`restored_controllers_use_no_offset_of_an_absent_holder_again`. `a_clean_restart_of_the_cluster_skips_no_offset_if_the_brokers_start_one_after_another` and `one_of_two_replicas_goes_on_alone_after_a_restart_of_the_quorum` are the controls.

**Review.** The default settings and one dead broker did pay, [after a shutdown under load](clean-restart-skips-beside-a-released-replica.md), which is fixed. Reading found no flaw in counting a broker as heard by a failed disk.
A cost that remains: in a clean restart of four or more brokers, a partition skips offsets if one of its holders and any other broker come over 10 s after the rest. It [now waits instead](skip-gives-up-a-late-holders-records.md).
The model's two assumptions are not true of the system, and what they hide is [partly open](removed-rival-replaced-uncommitted-batches.md).
