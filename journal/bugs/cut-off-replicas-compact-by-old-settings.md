# Replicas that were cut off together compacted by settings that had been changed

Status: fixed, lost data

Fixed. Lost data. Found by a tester of the core, with real processes.

**How it showed.** The three brokers of a compacted partition, out of seven, reached clients and each other, but no other node. `cleanup.policy=delete`, or a `min.compaction.lag.ms` of a day, was set through a fourth.
Of 60 records with one key that were acknowledged after that, 50 were gone when the cut had healed. With one replica it took only one broker that was cut off.

**Cause.** The leader raised the compaction goal once its followers had confirmed that it still led. That says nothing about the settings. Ages stand still without a controller, but a segment that has rolled by size needs no age.

**Fix.** When its disk suggests a goal, the leader asks the controller for a barrier. It sets the goal only if its metadata has caught up with the answer, still has the settings by which the disk judged, and still has it lead in the same epoch.
So every record that is compacted was written before a controller confirmed those settings. A pass towards a goal that was set before a change may still end after it, as in Kafka.

**Cost.** One request to the controller for each goal. While no controller answers, compaction stops at the current goal, in the coordinators' topics too, and so cannot free a disk that fills meanwhile.

**Siblings.** The controllers commit each log start offset, and check the retention settings when they do. Each purge of tombstones has a barrier of its own.
A leader that is cut off with its whole ISR does not hear of a raised `min.insync.replicas`, and [goes on under the old one](../../docs/internals/edge-cases.md#silence-delay-and-clocks). By reading, that deletes nothing: each write is on all of that ISR.

**Tests.** `replicas_that_are_cut_off_together_compact_nothing_by_settings_that_have_changed` was seen to fail without the fix. `compaction_waits_for_the_controllers_and_resumes_without_another_write` shows the cost.

**Review.** On real processes the case with `cleanup.policy` now keeps all 60 records. 200 partitions were compacted within 5 s, with no further write: without a fault, after all controllers had been down or paused, and after
their leader's death. The coordinators' topics and full disks were not tried.
