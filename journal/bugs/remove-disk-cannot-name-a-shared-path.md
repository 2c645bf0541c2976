# `hawser remove-disk` could not name a disk that shared its path with its successor

Status: fixed, other

Fixed. A stall that an operator could not end. Found by a tester of [the fix that waits for a late holder](skip-gives-up-a-late-holders-records.md), on real processes.

**How it showed.** [Recovered metadata](recovered-metadata-awaits-a-replaced-disk.md) listed an emptied broker's old disks beside its new ones. `hawser remove-disk` asked for one of the broker's disks, and listed each path twice.

**Cause.** The command took a path only if exactly one disk that had not been replaced was there.

**Fix.** It passes over a disk in use if an absent or failed one has the same path. The controller would refuse to remove the one in use anyway. `drain --disk` and `move --disk` refused such a path too, and now take the disk that is in use.

**Cost.** None.

**Tests.** `of_two_disks_at_one_path_the_one_that_is_not_in_use_is_removed` fails without the fix. `no_disk_is_removed_on_a_guess` is the control. `of_two_disks_at_one_path_the_one_in_use_is_drained_or_moved_to` covers the other two commands.

**Review.** On real processes the command removed both old disks of the emptied broker in four runs of four, and the late holder's record was served afterwards. By reading, it cannot choose a disk that is in use, since the controller refuses that.

A later tester saw `drain --disk` and `move --disk` work on real processes after a disk was swapped, and `drain --disk` on an absent disk. Two tries did not get two disks listed at one path, so that case was only read.
