# Controllers that are restored to a cluster's first moments take unmounted disks for new ones

Open. The metadata forks, and the real disks are refused but left as they are. Found by the simulator's fault `LateMounts`, in 3 of 5,495 seeds.

**How it shows.** The controllers are backed up in the milliseconds between a founding broker's registration and the attachment of its disks. They are restored to that, and half of the brokers start on empty folders.
The controllers go on unasked.

**Cause.** A broker that is listed without disks counts as having reported, whatever it shows: `Showing::FirstDisks`. To wait for it would make a power cut in that moment need an operator.

**A cure, untried.** The registration already names the opened disks. The record that it makes could list them, so that the roster expects those.

The simulator now withholds the fault until every broker is listed with a disk. That condition goes with the cure.

**Test.** `unmounted_disks_are_awaited_although_the_backup_is_from_before_they_were_attached` is expected to fail.
