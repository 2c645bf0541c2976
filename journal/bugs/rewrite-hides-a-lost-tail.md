# A replica's lost batches could go unreported, if a full disk wrote its uncommitted batches again

Status: fixed, lost data

Fixed. It could have lost data. Caused by [a fix](uncommitted-batches-keep-a-disk-full.md) that was never released, and found by its reviewer.

**How it showed.** In two tests of one disk. Neither was followed to a loss in a cluster.

1. The rewrite was the journal's last group commit, and was damaged. Recovery said that the replica had lost only what was written after the disk's last write, although it had lost a batch from long before. So the broker did not report it as corrupt, and it stayed a holder with a damaged end.
2. Recovery had ended 200 logs at a corrupt batch, and had no space to record that. The rewrite of one of them was smaller, and went first. After a power loss, that log was short and reported no loss.

**Cause.** Recovery took a batch's place in the journal for the time of its write. And a rewrite truncates the corrupt batch, which is the only evidence of the loss until that is recorded.

**Fix.** A replica that was truncated within the damage at the journal's end is reported as corrupt if it has lost its tail. A log with a lost tail is not written again until the broker's next write is durable.

**Cost.** An ordinary truncation within such damage counts too. That replica is then behind, where it would have been doubtful.

**Tests.** `damage_to_batches_that_were_written_again_is_not_taken_for_the_loss_of_the_last_writes` and `a_lost_tail_is_not_forgotten_by_writing_the_rest_again`.

**Review.** A crash alone cannot make a replica corrupt this way: a truncation counts only within damage to a group commit that was durable, and only for a replica with a corrupt batch.
Storage's model test now also damages disks that fill up, though not with unreadable sectors. It demands that a lost tail is reported until the next write, and that a cut spares older batches. It found no loss, but [a disk that did not open](damaged-full-disk-does-not-open.md).
Its 300 seeds pass without this fix, so only the two tests above guard it. Both fail without it.
