# After a salvage a leader ignored a broker that had been given its old epoch again

Status: fixed, other

Fixed. A stall. Suspected by a reviewer of [the fix for a lower epoch](follower-with-a-lower-epoch-is-ignored.md), and then found by the simulator.

**How it showed.** The controllers were set back, and gave a restarted broker epoch 5, which its last process had had. Its replicas never caught up, and a partition of two replicas refused writes.

**Cause.** The new process numbered its sessions from 1 again. The leader still had a higher one of that epoch, and took every pull for a late one.

**Fix.** The leader answers such a pull with a reset. A follower whose current session that is starts the next, until it has passed the leader's.

**Cost.** One round trip for each session that the last process had, in that case alone.

**Tests.** `so_does_one_that_they_gave_the_very_epoch_that_it_had`, which never settles without the fix.

**Review.** It held when late pulls came again and the leader's answers to them were lost. That a follower probes again if a reset is lost was only read.
