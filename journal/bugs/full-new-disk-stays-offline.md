# An empty disk that was full when it was first opened stayed offline

Status: fixed, other

Fixed. A stop. Found by the check of the promises (P35).

**How it showed.** Something else filled a wiped disk just as its broker started. The disk went offline with "No space left on device", and was still so 90 s after it had space again.

**Cause.** A new disk needs space for its label and its first journal file. An opening was repeated only after a shortage or a failed fsync, and any other error was final.

**Fix.** `OpenError::Full` sets a lack of space apart. The node reports such a disk as unreadable once, so that the broker serves from its other disks at once, and then tries it each second. The broker hears of it again only when it has opened, or has failed for another reason. The controller's store already waited for space, except to make its folder, which is now repeated too.

**Cost.** While the disk waits, `hawser disk open` is refused for its path, with a message that says why.

**Tests.** `an_empty_disk_that_was_full_at_the_start_opens_once_it_has_space`, which times out without the fix. So does `so_does_a_controller_whose_folder_could_not_be_made_on_it`.

**Review.** With real processes on a full tmpfs, space was given back in 17 steps from 4 KiB to 64 MiB, so that openings stopped part of the way. In other runs inodes were given back one at a time. Both were done to a broker,
a controller, and a node with both roles, whose folder `controller` could not be made without an inode. Each opened its disk unaided, and again after a kill, and every acknowledged record was read back.
So did a broker whose two disks were both replaced by full ones, and which stopped cleanly while it waited. Read only: a `hawser disk open` that fails for lack of space goes on trying too.
