# The controllers forgot a commit that every holder lacked, and its offsets were used again

Status: fixed, wrong answer

Fixed. A wrong answer, and lost data. Found by a reviewer of [the fix for a cancelled move](called-off-move-discards-a-witness.md), and reproduced in the simulator.

**How it showed.** Every holder's disk had gone back unnoticed, and the partition stayed offline because a replica that was no holder knew of later commits. Then that
replica's broker was removed, or was down when the controllers restarted. A holder was elected without a skip, and gave out the same offsets again.

**Cause.** What that replica had reported was only in the active controller's memory, and a comparison waits for such a replica only while it runs.

**Fix.** A comparison that every holder falls short of records the commit as the partition's known committed position.

**Cost.** As after a failed disk's report, the short holders' disks then count as old, and their doubtful replicas stop being holders. Mounting a newer image afterwards
no longer spares the operator an unclean election. A witness that is away from the start is still not waited for.

**Tests.** `a_commit_that_every_holder_lacks_is_not_forgotten_with_the_replica_that_told_of_it` failed before the fix.
`a_replica_that_may_not_lead_still_shows_up_an_old_one` expected the old holder to stay doubtful. It now expects it to be behind, and the commit to be recorded.

**Review.** It did not hold [while one holder was awaited](commit-forgotten-while-a-holder-is-awaited.md), which is fixed. The changed test is stricter: a replica that is behind may do less than a doubtful one, and
it now also demands that there is no leader. Reading found no way for a sound holder to fall short, so only a disk that has lost writes can cost an unclean election. That includes a partition whose only holders are
doubtful replicas on such disks. Once the short holders are behind, `hawser status` may no longer give the two offsets.
