# A log start offset was shown, and acted on, a moment before the brokers had stored it

Status: fixed, wrong answer

Fixed at feature level 5. What [the fix of DeleteRecords](deleted-records-return-after-a-recovery.md) had left. Found by reading.

**How it showed.** Retention, or a DeleteRecords that was not acknowledged yet, advanced a start, and a client saw it. Before a disk had stored it, the power failed and the controllers lost their disks. The earliest offset went back.

**Cause.** A broker stores only what it has applied, and acts on all of that at once.

**Fix.** A start takes two entries. The first is an intent, which brokers only store. Once half of them have, the controller commits the start itself.
A recovery, and a controller that takes over after a restart, carry out the intents that they find. A change of the topic's retention or of the leader epoch withdraws them.

**Cost.** Records go up to two heartbeats later, and each advance is three small records where it was one. With fewer than half of the brokers running, retention waits.

**A full disk** at first waited only 2 s, since the choice seemed to be between that and a disk that stays full. That let deleted records return. Now it waits like any other.
The copy of the metadata has spare space and draws on the reserve, so full disks still store the intent. While half of the brokers are down, or have used up both, the disk stays full until an operator acts, and the status names `hawser remove-broker`.
No rule can free it sooner. If a minority's disks were enough, the majority could return alone after the controllers had lost theirs, and be the cluster, with the deleted records on the replica that it has. To erase them on the minority's disks without showing a new start would leave acknowledged records unreadable.

**Tests.** `a_log_start_is_not_shown_before_it_is_stored`, `a_log_start_waits_for_half_of_the_brokers_through_a_failover_and_on_a_full_disk`, `a_log_start_that_was_announced_before_a_change_of_retention_deletes_nothing`.
