# Calling off a move discarded the only replica that knew of a commit

Status: fixed, lost data

Fixed. Lost data. Found by reading, and reproduced in the simulator.

**How it showed.** During a move the power failed, and every holder's disk went back unnoticed. The move's new replica knew of later commits, so the partition stayed offline. When the move was cancelled,
that replica was deleted, and a holder gave out the same offsets again.

In a second story the new replica had joined the ISR and been released again. It had a gap, and a record that it did not know to be committed. Its being ahead cast no doubt on the holders.

**Cause.** A move dropped any unwanted replica that was no holder. And a comparison took every new replica for one that [is ahead after any plain crash](plain-crash-during-a-move-skips-offsets.md).

**Fix.** While a partition has no leader, a move drops no replica that may have records. The metadata notes which new replicas have been holders, and those count like the original ones.

**Cost.** A move that is cancelled while its partition is offline ends only once it has a leader. After a plain power loss, offsets leap if such a former holder has gaps and is ahead of every holder.

**Tests.** `calling_off_a_move_does_not_discard_the_only_replica_that_knows_of_a_commit` failed before the fix. `a_new_replica_that_has_been_a_holder_casts_doubt_on_those_that_it_is_ahead_of` is the second story.

**Review.** It held in stories in which the move got another target, and in which the new replica's broker crashed or restarted. It did not if that broker was removed, or
was down while the controllers restarted: [the commit was forgotten](commit-forgotten-with-its-witness.md), which is fixed. The note of former holders was only read.
