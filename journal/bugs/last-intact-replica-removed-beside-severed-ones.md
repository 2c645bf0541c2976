# `hawser remove-broker` removed the last intact replica, if the others were severed

Status: fixed, lost data

Fixed. Lost data. Caused by [the fix that mends severed tails](damaged-replicas-do-not-repair-one-another.md), and found by its reviewer in the simulator.

**How it showed.** After a crash, two replicas have the same acknowledged batch corrupt, and the third broker is down. Removing that broker was accepted without a word of any loss.

**Cause.** The command refuses to remove a partition's last holder, and a severed replica now stays a holder.

**Fix.** A severed replica counts there only once it reports that it has come as far as it had, as in a comparison.

**Cost.** None.

**Tests.** `the_last_intact_replica_is_not_removed_until_another_has_mended_its_tail` failed before the fix.

**Review.** Reading found no flaw: the change only refuses more, and a severed replica without a report counts as not mended.
