# Restored controllers used offsets again that one absent broker had committed after min ISR was lowered

Status: fixed, lost data

Fixed. Lost data. What was left of [one absent holder](one-absent-holder-may-have-gone-on.md), once [added brokers were allowed for](absent-broker-became-a-holder-after-the-backup.md). Found by a developer or a reviewer; which of them was not recorded.

**How it showed.** Two of a partition's three brokers were stopped, and the controllers were backed up. An operator lowered `min.insync.replicas` to 1, and the third broker acknowledged a record.
After a blackout all the controllers were restored, and started with only the two stopped brokers. Those acknowledged another record at the same offset.

**Cause.** An election skipped offsets only if the absent holder had enough others to commit with. That was counted from the backup, which can be wrong about min ISR, about
[which brokers there are](added-broker-leaves-no-trace.md), and about [what their disks have seen](empty-disk-passes-for-a-heard-broker.md). Each earlier fix had corrected the count for one case.

**Fix.** The skip no longer depends on a count (`may_be_outrun` in `controller/src/rules/rivals.rs`). Short of an operator's consent to a loss, another branch begins with one of the backup's holders.
So if no holder has kept running, and one is unheard or was lost unheard, the partition skips offsets. The count still decides whether it must rather wait for an operator, which it did in the same cases as before, and [now does in more](skip-gives-up-a-late-holders-records.md).

Where the count finds no rival, the skip is half as long. Without that, the fix brought in a bug: two brokers skipped after a restart, and restored controllers that had only the third skipped to the same offset.

**Cost.** The nodes that are present cannot tell this from a clean restart with one dead broker, so that pays too. It needs no operator. It applies only after the controllers and all of a partition's brokers have restarted:

- The partition waits for its last holder, where two of three used to be enough. If no broker has turned up for 10 s, it skips about five billion offsets. So does a restart in which that holder, or its disk, is merely later than that.
- A holder that is removed or emptied before it has been heard costs the same skip, and no wait.
- So an operator who starts three stopped brokers by hand, the last over 10 s after the second, sees the offsets leap, and consumer lag with them. That cannot be undone.
- The skip has [the effects of any other](../../docs/runbooks/data-loss.md#skipped-offsets), and the partitions of the internal topics make it too.

A broker that was released before the restart is no holder, and costs nothing. Failovers and rolling restarts are as they were. No format has changed.

**Cures that were rejected unbuilt.** The lone leader could skip when min ISR is lowered. But it would first commit the batches that it already has, at offsets which the other branch uses. The restored branch would write where its consumers had been shown a gap. And each other way to go on would need a rule of its own.

**What is left.** A skip does not cover [uncommitted batches that the absent holder had replaced](removed-rival-replaced-uncommitted-batches.md), and [two branches can still, by a small chance, skip to one offset](two-branches-skip-to-one-offset.md).

**Tests.** `nor_those_that_were_committed_after_min_isr_was_lowered` was the expected failure. `restored_controllers_skip_past_the_offsets_to_which_a_restart_with_one_dead_broker_had_skipped` fails if both skips are equally long.
`a_clean_restart_with_one_dead_broker_needs_no_operator_for_an_uncommitted_batch` is a control.
The simulator also ran 495 restarts in random orders, with and without the fix. 34 used an offset again without it, and none with it, and the same ones stayed offline. The same 29 stopped early, at an unanswered command or at a record that the script had declared lost.

What a needless skip does to clients is tested by `a_transaction_stays_whole_through_the_skips_of_a_clean_restart`, and on real processes by `over_skipped_offsets`, which all seven stock clients play.

Six stories had demanded that one dead broker or disk cost a restart nothing. They now demand the exact offset after the skip, and those with a time limit allow the 10 s:
`a_disk_that_does_not_open_costs_a_restart_of_everything_one_skip_and_no_operator`, `a_clean_restart_with_one_dead_broker_goes_on_unaided_beside_a_replica_that_was_released`,
`brokers_that_start_far_apart_skip_offsets_only_if_the_last_is_a_holder`, `the_removal_of_one_dead_broker_costs_one_short_skip_though_another_has_yet_to_start` and
`so_does_one_broker_with_empty_disks_though_another_is_a_little_late`. In `a_partition_with_an_emptied_holder_goes_on_as_soon_as_no_broker_is_absent` the limit is as it was, and the holder is emptied instead of dead.

**Review.** On real processes the offset was used again without the fix, and not with it. Everything was restarted 115 times under idempotent, transactional and group load, with one broker late or emptied, and often with a kill around the skip.
None of 761,550 acknowledged records was lost or doubled, and no transaction was torn. Rolling restarts, and starts 8 s apart, skipped nothing. On three nodes with both roles a dead one costs 15 s, since the controllers first wait 5 s for it.
The review found one bug, which is older than the fix but reaches more cases with it. If the absent holder returns after the skip with records of its own, the salvage forgets the skip and leaves no holder.
`hawser elect-unclean` then deletes those records without naming them, even if nothing was written after the skip. Before the fix, that last case lost nothing where min ISR had been lowered.
The six stories are as exact as they were, about a dearer outcome. None of them still has a dead holder beside a late broker that has no replica.
