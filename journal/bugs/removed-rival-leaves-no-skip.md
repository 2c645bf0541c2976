# Restored controllers use offsets again once an absent holder is removed

Open. A wrong answer. What is left of [one absent holder](one-absent-holder-may-have-gone-on.md).

**How it shows.** The controllers are restored from a backup, and a partition waits for a holder that has acknowledged records since. The operator runs the `hawser remove-broker` that the status gives.
A replica that had stopped cleanly then leads, and gives out the offsets of those records again.

**Cause.** A holder that is gone no longer counts as unheard, so the election makes no skip.

**A cure, which has not been tried.** Let a holder that was removed while it was unheard still count in `may_be_outrun`, for a skip without a wait.
Its replica can outlast the removal for want of a spare broker, so that must not make a later clean restart skip.

**Tests.** `restored_controllers_do_not_use_the_offsets_of_a_holder_that_was_removed_unheard_again` is expected to fail.
