# Restored controllers used offsets again once an absent holder was removed

Status: fixed, wrong answer

Fixed. A wrong answer. What was left of [one absent holder](one-absent-holder-may-have-gone-on.md). Found by a developer or a reviewer; which of them was not recorded.

**How it showed.** The controllers were restored from a backup, and a partition waited for a holder that had acknowledged records since. The operator ran the `hawser remove-broker` that the status gave.
A replica that had stopped cleanly then led, and gave out the offsets of those records again.

**Cause.** A holder that is gone no longer counted as unheard, so the election made no skip.

**Fix.** A partition without a leader that has been heard records that a holder's disk was gone before its broker had been heard (`Evidence::has_lost_rival`, new in feature level 3). Its election then judges that holder like one that is absent,
but does not wait for it. The mark outlasts restarts and ends with that election, so a removed replica that stays in the partition makes no later restart skip.

**Cost.** Where [an absent holder would have cost a skip](../../docs/internals/promises.md#the-wait-after-a-restart-of-everything), so does a removed one, even if the controllers were not restored.
[One case is still open](removed-rival-replaced-uncommitted-batches.md).

**Tests.** `restored_controllers_do_not_use_the_offsets_of_a_holder_that_was_removed_unheard_again` was the expected failure. See also `nor_those_of_a_holder_whose_disk_is_removed`
and `the_removal_of_two_holders_costs_one_skip_however_often_the_rest_restarts`. The model check removes no broker where it restores the controllers.

**Review.** The first form of this fix decided on the skip in the command that removed the holder. That [skipped needlessly, and missed two other ways to lose a rival](emptied-rival-leaves-no-skip.md), so it was replaced by the above.
