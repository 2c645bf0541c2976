# One AlterReplicaLogDirs hung the controllers for minutes

Status: fixed, other

Fixed. A stall. The review's controller 5.

**How it showed.** After a request to move 30,000 replicas to their broker's other disk, a dead broker's partition took no write for over a minute.

**Cause.** Each replica's move made a new account of all the moves under way, so the work grew with the square of their number, and outlasted the election timeout.

**Fix.** Moves between disks share one account, as reassignments do. A controller's step still has no budget of work as such.

**Cost.** None.

**Tests.** `moving_replicas_between_disks_takes_work_in_proportion_to_their_number`. Without the fix sixteen times as many moves take 200 times the processor time.

**Review.** Read only.
