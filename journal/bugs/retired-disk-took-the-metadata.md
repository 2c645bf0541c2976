# Retiring a node's first disk took the controller's store with it

Status: fixed, lost data

Fixed. Lost data. The review's controller 8.

**How it showed.** The runbook was followed on a standalone node. The drain ended, the disk was taken out of `disks`, and the node never served again.

**Cause.** The store was wherever the first disk was, and a drain knew nothing of it. Reordering the disks emptied the controller in the same way.

**Fix.** The node looks for the store on every disk, and makes a new one only if it has read them all. `hawser drain` asks the node where its store is, refuses that disk, and says how to move the store.
`hawser disk open` starts a failed controller again, so a node with both roles need not restart and lose what its broker remembers.

**Cost.** A node with both roles and no store yet starts no controller while one of its disks cannot be read. Draining one disk of such a node needs its HTTP port. Heartbeats name that disk too, so from feature level 3 on the controller also refuses a direct call of `/admin` (`the_disk_with_a_controllers_store_cannot_be_drained`).

**Tests.** `the_disk_with_the_controllers_store_is_retired_only_once_that_has_been_moved` and `a_controller_whose_disk_failed_comes_back_with_no_restart`, which both fail on the old binary.

**Review.** Read only. Nothing was found.
