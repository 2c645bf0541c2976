# Restored controllers used offsets again once an absent holder was removed

Fixed. A wrong answer. What was left of [one absent holder](one-absent-holder-may-have-gone-on.md).

**How it showed.** The controllers were restored from a backup, and a partition waited for a holder that had acknowledged records since. The operator ran the `hawser remove-broker` that the status gave.
A replica that had stopped cleanly then led, and gave out the offsets of those records again.

**Cause.** A holder that is gone no longer counts as unheard, so the election made no skip.

**Fix.** If an offline partition's unheard holder may have gone on, the removal of its broker or disk is recorded in the partition (`Evidence::is_skip_owed`, new in feature level 3). The next leader skips offsets,
as soon as it has reported its position. The mark outlasts restarts and ends with that election, so a removed replica that stays in the partition makes no later restart skip.

**Cost.** Such a removal skips offsets even if the controllers were not restored. That includes the removal of a dead broker after a restart of everything, before the other brokers have started.
[One case is still open](removed-rival-replaced-uncommitted-batches.md).

**Tests.** `restored_controllers_do_not_use_the_offsets_of_a_holder_that_was_removed_unheard_again` was the expected failure. See also `a_removed_holder_costs_one_skip_whenever_the_others_start`.
The model check removes no broker where it restores the controllers, and no test covers `hawser remove-disk` here.

**Review.** Read only. No broker counts as unheard below feature level 3, so the mark is never written there.
