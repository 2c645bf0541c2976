# `remove-broker` removes the only complete replica just after the one with a gap has restarted

Open. Lost data (P39). Found by a tester of [an earlier fix](removal-misses-a-gap-while-no-replica-runs.md), and older than that.

**How it shows.** Broker 1 is down with the only intact copy of a record, and its removal is refused because broker 2 has reported a corrupt batch. Broker 2 restarts. For 0.1 to 1.1 s after it has registered, the removal is accepted. On a large disk, whose scrub takes days, that lasts until the batch is next read.

**Cause.** The restarted broker reports no gap until it has found the corruption again, and that report replaces the earlier one.

**Fix.** None has been tried, for lack of time. The controller could keep a reported gap until the replica says that it was filled, or the disk could record it. Waiting a few seconds would only narrow the window.

**Until then.** Do not repeat a refused removal after a restart, and keep the removed broker's disks until `hawser verify` passes. The record comes back if that broker is started again.

**Test.** `nor_just_after_the_replica_with_the_gap_has_restarted` is expected to fail.
