# `remove-broker` removed the only complete replica, if a released one had once reported another gap

Status: fixed, lost data

Found by a tester of [the fix before](removal-misses-a-gap-while-no-replica-runs.md).

**How it showed.** Broker 3 reported a gap, stopped, and was released. Broker 1 stopped intact, and broker 2 reported a gap among later records and stopped. Broker 1 was then removed without a word.

**Cause.** Broker 3's last report was taken to say that it had all but that gap, although its log ended before the later records.

**Fix.** A replica that is neither running nor a holder stands in for nobody.

**Cost.** The removal is also refused if such a replica does have the records. Starting it ends that.

**Test.** `nor_if_a_replica_that_is_down_and_was_released_had_reported_another_gap`.

**Review.** A second reader found no fault, and the removal was refused when the case that first showed the bug was run again on real processes. No variation was tried.
