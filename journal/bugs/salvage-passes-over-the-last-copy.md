# A salvage did not wait for an unreadable disk that had the last copy of a change

Status: fixed, lost data

Fixed.

**How it showed.** In seed 1900000000006252 on `ad739ff2`, brokers 1 and 2 had stored a change that broker 3 had not. Then all controllers were restored, broker 2 lost both disks, and one disk of
broker 1 was restored from an older image. Its other disk could not be read until a second after the salvage, and was then refused for having another history. Two partitions that needed it stayed offline.

**Cause.** `Showing::of` counted a broker as heard if only one of its disks was unreadable, since two keep the metadata. That is wrong if the other was restored or emptied.
The model restored no broker's disk, and excused a change that only one of a broker's two copies had.

**Fix.** Such a broker has shown `AllButOne`. That is enough only if every broker still shows one of its two copies, and in a salvage only if some broker has also kept running (`have_reported`).
Otherwise the controllers wait for the disk, or for `hawser controller recover`. A majority that shows all its own disks still ends a restart.

| option | against |
|---|---|
| Always wait for an unreadable disk | A blackout would need an operator whenever half of the brokers have a newly dead one |
| Wait if the open disks beside it are empty, or older than the metadata shows them | The first guess. It misses the story, in which the disk's image is as old as the controllers' backup |
| Wait in every salvage, and beside any emptied disk | Built first. Three stories that heal unaided beside a running broker then needed an operator |

**Cost.** A newly dead disk now needs the command if the controllers have restarted beside an emptied broker and no majority is whole, or have lost decisions while every broker restarted.
Restored disks on two brokers can still hide a lost change. The nodes at hand then have the same bytes as if it had never been made.

**Tests.** The stories in `last_copy.rs`, and `no_unreadable_disk_is_passed_over_beside_emptied_and_restored_ones` in the model, which now restores disks, holds every single copy to the promise, and catches each half of the old rule.
