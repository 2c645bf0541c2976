# Requested moves and drains ended elsewhere, or waited without a word

Status: fixed, other

Found by a tester of repairs, and the testers of the operator's tools and of the reports.

**How it showed.** A reassignment from 1, 2, 3 to 4, 2, 3 ended on 4, 2, 1 when broker 3 was down. A cancelled move kept its partition in two racks after a later outage. A drain of over 5,000 replicas that could not end was taken. The repeat of a large drain timed out, and `hawser drain` never returned after `--undo`.

**Cause.** Repair preferred any replica that the partition had. A pin outlived its move. Only the first 5,000 replicas were checked, and no reply of over 16 KiB was remembered. The command looked only at the count of replicas.

**Fix.** Repair passes over the brokers that a request leaves. A move that goes back restores the pin. All of a drain's replicas are counted against the brokers, and the status lists obstacles. A long plan is remembered by its first lines. The command fails once its disks are no longer draining.

**Cost.** With no other broker, the reassignment waits for the one that is down. Below feature level 7, or after a change of controller, a cancelled move still exempts its partition from balancing.

**Tests.** `a_reassignment_keeps_no_replica_on_the_broker_that_it_was_to_leave`, `a_cancelled_move_leaves_no_pin`, `a_large_drain_is_refused_for_a_topic_that_comes_late_among_its_replicas`, `the_repeat_of_a_large_drain_is_answered`, `a_drain_has_ended_once_its_disks_are_empty_or_no_longer_draining`.
