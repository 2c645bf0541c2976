# Restored controllers used offsets again once an absent holder came back empty, or its follower was removed

Status: fixed, wrong answer

Fixed. A wrong answer, and a needless skip. Found by the review of [the fix for a removed holder](removed-rival-leaves-no-skip.md).

**How it showed.** A holder acknowledged a record after the controllers' backup. The controllers were restored, and that holder started with empty disks. A replica that had stopped cleanly then used the record's offset again.
So it did if the operator removed an absent broker that the backup lists as no holder, but with which the holder had gone on.
And after a clean restart with the defaults, the removal of one dead broker skipped offsets if another had yet to start.

**Cause.** Only `hawser remove-broker` and `hawser remove-disk` of a holder asked whether a skip was owed. They asked at once, when brokers that were only late still counted as absent.

**Fix.** The election rules note a holder that is both gone and unheard, however it went, and the skip is decided in the election (`controller/src/rules/rivals.rs`).
A removed broker counts as unheard until the elections are over.

**Cost.** After a restart of the controllers and of all of a partition's brokers, a holder whose disk has been replaced costs what an absent one does, but needs no operator: 10 s and a skip with `min.insync.replicas=1`,
or if a second broker is absent or has lost its replica too. The election after a removal also waits until no broker has turned up for 10 s.

**Tests.** `restored_controllers_do_not_use_the_offsets_of_a_holder_that_is_back_with_empty_disks_again` and `the_removal_of_one_dead_broker_costs_one_short_skip_though_another_has_yet_to_start` failed before the fix.
`nor_those_of_a_holder_whose_new_follower_is_removed_before_it` fails if a removed broker is forgotten at once.
`nor_those_of_an_absent_holder_whose_new_follower_is_removed` removes only that broker, and not the holder. `so_does_one_broker_with_empty_disks_though_another_is_a_little_late` is a control.

**Review.** Starts, removals, emptied disks and restarts of the quorum were run in about 450 random orders, with and without a restore. That and reading found [three orders that still used an offset again](lost-rival-is-forgotten-early.md),
and [a bug that was fixed later](empty-disk-passes-for-a-heard-broker.md). With the defaults and three brokers no plain restart skipped an offset or stayed offline. With four, some skipped, each with two brokers late or lost, as documented.
The two tests that replaced the one of the needless skip had dropped its restart of two survivors, which was put back. The sieges' new excuse applies only where the old one did.

**Since then.** [A later fix](absent-holder-went-on-with-less-than-the-backup-requires.md) has made one absent or lost holder cost a restart a skip after all, and changed these tests to match.
