# In an open cluster, `disk open` is refused at a broker whose only disk hangs at its start

Status: fixed, other

Broken promise P34. Nothing is lost. Found by a tester of [the replacement of such disks](hung-opening-cannot-be-replaced.md).

**How it showed.** The disk was swapped by the runbook, and the broker said that it serves only the admin. With logins the admin's command works.

**Cause.** It [serves no stranger](open-node-without-metadata-serves-strangers.md) while a disk that may have its only copy of the ACLs is being opened.

**Fix.** Until such a broker has read its disks, it takes `disk open` from [whoever may recover an open cluster](leaseless-open-broker-serves-strangers.md).

**Test.** [`hung_opening_of_the_only_disk`](../../testing/known-bugs/scripts/hung_opening_of_the_only_disk.py).
