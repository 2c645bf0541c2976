# A salvage can leave a partition without a holder, for the sake of a branch that never served it

Open. A stop, with records that are kept but not served. Found by the simulator's runs that spare no controller.

**How it shows.** A partition is moved after the controllers' backup. The controllers are restored, and register brokers whose disks have not opened. Some of those disks then open, and the later metadata is salvaged.
The partition's replicas have every record, but none counts as a holder, so it stays offline.

**Cause.** A salvage demotes a replica that another branch does not list as a holder, if that branch may have committed records (`controller/src/image/branches.rs`).
It may have if its holders' brokers followed it, unless every disk of theirs has shown that it was never attached there. A disk that has not opened yet, or was emptied, shows nothing.

**What is fixed.** One open disk now speaks for its broker's others (`has_come_without_disks`). Both branches must have last attached each of the broker's disks in the same session, and so before they parted.
The open disk must have seen the chosen branch since then, and the other branch must have made no structural change. The process of those sessions then never followed the other branch, and no later process had a disk there.
It costs nothing, and no format has changed.

**What is left.** The holders are still demoted if such a broker has opened no disk that has seen the chosen branch, or if it restarted between the backup and the loss.
To go by the broker's memory alone would not be safe: a process that ran on into the other branch, committed records there and then restarted leaves the same disk sessions in its metadata.
That metadata would have to say whether a disk has been in use since the branches parted. That has not been built.

**What limits the harm.** No record is deleted, and `hawser status` gives the `hawser elect-unclean` that ends the wait. After restoring controllers, start all the brokers, with their disks, before them.

**Tests.** `a_salvage_keeps_the_holders_although_a_branch_that_attached_no_disk_lists_others` failed before that fix. `one_disk_speaks_for_the_others_only_of_a_process_that_never_changed_branches` is its control.
`a_salvage_keeps_the_holders_although_the_other_branchs_holder_has_opened_no_disk` is expected to fail.

**Review.** A second reader found no history that defeats the argument about sessions. On real processes the first story's case left no holder before the fix, and is served after it.
In 40 runs with random moves, restored controllers, late disks and paused or restarted brokers, no partition that was served lacked an acknowledged record, and no offset was used twice.
Seven of those runs left a partition or two without a holder, which were not read. So did two of 11 runs before the fix. No data disk was emptied or restored in them.
