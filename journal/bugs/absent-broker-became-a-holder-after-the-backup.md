# Restored controllers used offsets again that were committed with a broker which they knew nothing of

Status: fixed, lost data

Fixed. Lost data. What was left of [one absent holder](one-absent-holder-may-have-gone-on.md). Found by a developer or a reviewer; which of them was not recorded.

**How it showed.** Two of a partition's three brokers were stopped, and the controllers were backed up. A new broker joined the cluster, was given a replica, and acknowledged a record with the third.
After a blackout all the controllers were restored, and started with only the two stopped brokers. Those acknowledged another record at the same offset.

**Cause.** Every node that was present was exactly as it would be after a clean restart with one dead broker, which by the metadata at hand could have committed nothing.
So the restored controllers cannot cure it, and the stopped brokers can record nothing. The *other* side must not acknowledge at that offset.

**Fix.** The controllers note each broker's *arrival*, its first registration, and heartbeats say which arrivals a broker's disks have fsynced (`controller/src/state_machine/arrivals.rs`).
A partition that is under its min ISR admits no replica while min ISR of its brokers have missed an arrival that fewer than min ISR earlier brokers have stored.
Once that many have, any backup from before the arrival lists them. If one of them starts, it shows that the controllers were restored. If none does, they are enough unheard brokers for `has_rival_quorum`.

**Cost.** If fewer than min ISR of a cluster's brokers run, as one of three, adding brokers no longer brings writes back by itself. The new replicas copy the records, and join the ISR once a second old broker is back,
or `hawser remove-broker` has been run for one. `hawser status` says so. A broker whose disks have all failed counts as down, until `hawser remove-disk` or a new disk. One dead broker, full disks, and a broker that was added while two others ran cost nothing.
At feature level 3 there is a new note in the metadata log and a new field in the heartbeat. Arrivals before that level, and those whose notes were lost with every controller's disk, hold up nothing.

The operator's word is believed: a broker that was removed after the backup must not be started with the restored controllers. [Other ways to the same end were fixed later](absent-holder-went-on-with-less-than-the-backup-requires.md).

**Tests.** `restored_controllers_do_not_use_offsets_again_that_a_broker_unknown_to_them_has_committed` was the expected failure. It now allows the first write to be refused.
`a_broker_that_two_replicas_have_missed_takes_writes_once_one_is_back_or_removed` shows the cost, and `a_broker_whose_arrival_two_others_have_stored_stands_in_for_two_replicas_unaided` is the control. The model check has no arrivals.

**Review.** Replacing a dead broker waits for nothing, also if another restarts meanwhile. But [full disks kept added brokers out](full-disks-keep-added-brokers-out.md), which is fixed.
A failed disk counted as gone, so an offset was still used again when it came back. It is now waited for, and `a_failed_disk_that_comes_back_has_missed_an_added_broker_like_any_other` fails without that.
[Two narrower cases were fixed later](added-broker-leaves-no-trace.md). The changed story still fails if both branches acknowledge at one offset, and its control still demands the first write.
