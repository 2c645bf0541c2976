# A refused broker with a hung disk had the active controller replaced every two seconds

Status: fixed, other

Fixed. Needless changes of controller, which lost nothing. Seen in seed 1000006200002178 on `5de19797`.

**Cause.** A standby offers to take over for a fenced broker that calls it, unless that broker has seen another history. It went by the broker's testimony, and one that is still opening a disk gives none.

**Fix.** It also goes by what the disks that are open have seen, as the active controller does when it refuses the broker.

**Test.** `a_refused_broker_whose_disk_hangs_while_opening_does_not_unseat_the_active_controller` saw eight changes in 30 s before the fix.
