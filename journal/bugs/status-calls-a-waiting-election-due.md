# `hawser status` called an election due that waited for a dead disk

Status: fixed, wrong answer

Found by the simulator, once its operator acted only on the status's advice.

**How it showed.** A replica had crashed, and the brokers of the other two had vouched for it as their disks failed. After a restart of everything, one of those disks was empty and the other dead.
The partition [waited for that one](restarted-quorum-waits-for-a-dead-holder.md), but the status said only "an election, which is due".

**Cause.** The status looked for that wait only beside a replica that had stopped cleanly.

**Fix.** It also looks beside the winner of a comparison, and so names `hawser remove-disk`.

**Cost.** None.

**Test.** `so_it_does_if_the_replica_has_crashed_and_was_vouched_for`.

**Review.** A second reader found no fault: only the status's text changes. It was not tried on real processes.
