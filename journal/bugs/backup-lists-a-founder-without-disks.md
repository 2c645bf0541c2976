# Controllers that were restored to a cluster's first moments took unmounted disks for new ones

Status: fixed, lost data

Fixed. The metadata forked, and the real disks were refused but left as they were. Found by the simulator's fault `LateMounts`, in 3 of 5,495 seeds.

**How it showed.** The controllers were backed up in the milliseconds between a founding broker's registration and the attachment of its disks. They were restored to that, and half of the brokers started on empty folders.
The controllers went on unasked. The window was as long as the repair if none of the broker's disks would open at first.

**Cause.** A broker that was listed without disks counted as having reported, whatever it showed.

**Fix.** Its empty disks now prove nothing, like any other broker's. That alone would make a power cut in the window need an operator. So from feature level 5 the registration's record names the disks that were open, and those are expected.
A log in which no broker has a disk still counts as a new cluster's, so wrong permissions at the very first start need no command.

The simulator had withheld the fault until every broker was listed with a disk, and no longer does. Its operator's test of whether a broker's disks are really gone now covers such a broker.

**Cost.** It takes `hawser resume --empty-disks` if half of the brokers, but not all, are listed with no disk, and get new ones while the controllers restart.

**Tests.** `unmounted_disks_are_awaited_although_the_backup_is_from_before_they_were_attached`, `unmounted_disks_are_awaited_although_the_backup_is_from_before_any_would_open`, `a_power_cut_before_the_first_disks_are_attached_needs_no_operator`.
