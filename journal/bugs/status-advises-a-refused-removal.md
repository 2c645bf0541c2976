# `hawser status` advised a `remove-broker` without saying that another partition could hold it up

Status: fixed, other

Fixed. Misleading advice, and no loss. Found by a tester of [the fix that made removals stricter](removal-misses-a-gap-while-no-replica-runs.md).

**How it showed.** After a restart of everything with three of six brokers dead, some twenty partitions each named a removal "with no known loss". All were refused, since one other partition had all its holders on those brokers.

**Cause.** The advice is worked out for one partition, and a removal is judged by all that the broker has.

**Fix.** The advice now ends "once no other partition may need that broker". The status does not work out whether one does: the refusal names that partition, and what to do about it. The wait itself is the recorded cost of the stricter removals.

**Cost.** None.

**Test.** `the_status_says_that_another_partition_can_hold_up_the_removal_that_it_advises` in `testing/sim/tests/stories/mending.rs`.
