# A clean restart of the cluster skipped offsets, if one replica had been released while it stopped

Status: fixed, other

Fixed. A stall, and a needless skip. Caused by [the fix for one absent holder](one-absent-holder-may-have-gone-on.md), and found by its reviewer in the simulator.

**How it showed.** Three brokers stop one after another while a producer writes, so the first is released. After a restart of the controllers, one of the other two is dead or late.
With the default settings the partition stayed offline for 10 s, and then its offsets leapt by ten billion. They also leapt if one broker was started 10 s before the others.

**Cause.** Any replica that was behind or doubtful counted as one with which the absent holder may have gone on. And a lone replica made its skip although it could take no write yet.

**Fix.** A follower has whatever was committed with it, so one that reports no further position than the new leader's does not count. A skip waits until min ISR replicas are running.

**Cost.** After a restart of the controllers, a lone replica beside one absent holder and a second absent broker serves no reads until another replica is back, or the holder is removed.
The released replica had also happened to cover some cases of [a broker that the controllers know nothing of](absent-broker-became-a-holder-after-the-backup.md), which has since been fixed.

**Tests.** `a_clean_restart_with_one_dead_broker_goes_on_unaided_beside_a_replica_that_was_released` and `brokers_that_start_far_apart_skip_offsets_only_if_the_last_is_a_holder` failed before the fix.
The model's `restored_controllers_use_no_offset_of_an_absent_holder_again` checks the narrower rule.

**Review.** Three brokers with the default settings were stopped idle and under load, and started in every order, 1 s and 15 s apart, with and without a dead one. None skipped or waited.
With four, [a partition waited needlessly](election-waits-after-the-last-other-broker.md), which is fixed, and [the other costs](../../docs/internals/promises.md#the-wait-after-a-restart-of-everything) remain.
Where the second replica's disk is gone, a skip has become a wait, and [ending that by a removal made no skip](removed-rival-leaves-no-skip.md).
By reading, a released follower whose disk went back together with the controllers no longer causes a skip. That cannot be told from a clean restart.

**Since then.** [A later fix](absent-holder-went-on-with-less-than-the-backup-requires.md) has made one absent or lost holder cost a restart a skip after all, and changed these tests to match.
