# A disk that hung while it was opened could not be replaced without another restart

Status: fixed, other

Fixed. It broke P34. What [an earlier fix](hung-disk-cannot-be-replaced.md) had left. Found by a tester of the operator's tools, on `024bbefc`.

**How it showed.** A disk hung, and its broker was restarted before the swap. `hawser disk open` then said that the new disk was open already, for as long as the old one hung.

**Cause.** The command compared folders only for disks whose recovery had ended. The check of labels, which hung too, also kept the path's lock.

**Fix.** An opening first notes which folder its path leads to. The command gives it up if the path now leads elsewhere, or if that look has hung for 2 s while its own has returned.
An opening that was given up begins no recovery when it wakes, and its outcome is dropped. Until then a disk with its id is refused, since a write that has hung could land later.

**Not covered.** The same tester saw `hawser node --check` of a node with both roles wait for over 12 s beside a hung disk, once. That was not followed up.

**Test.** [`hung_opening_cannot_be_replaced`](../../testing/known-bugs/scripts/hung_opening_cannot_be_replaced.py).
