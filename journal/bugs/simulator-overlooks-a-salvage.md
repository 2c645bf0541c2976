# The simulator overlooked a salvage if no broker had heard the last decision

Status: fixed, other

Fixed. A false alarm of the simulator. No broker was at fault. Found by a run of the simulator.

**How it showed.** The cluster had recovered from the loss of the controllers' disks, but the checks still judged it by the metadata from before.

**Cause.** The checks knew a salvage by its index, which had to be 2^20 beyond the last entry that any controller had sent. But a salvage leaps from the last entry that
it has heard of, which is an earlier one if the last messages were lost. The checks then took it for restored controllers that had yet to notice their loss, whose decisions they do not follow.

**Fix.** A leap of 2^19 is enough. No run has nearly so many entries, so only a salvage leaps that far. Such a salvage and all that follows it are now checked like any other.

**Cost.** None.

**Tests.** `a_salvage_is_checked_although_no_broker_heard_the_last_decision` fails without the change.

**Review.** Only read. Nothing but a salvage moves the index by more than one entry at a time, so no other snapshot can pass for one. The change only takes snapshots out of the branch that is not followed, so it checks more than before.
