# A restore of more than the disks hold filled them

Status: fixed, other

Fixed. Found by a tester (P109). The restore stalled, and other topics' writes were refused.

**Cause.** Ages count from the restore, so a local retention by age freed nothing meanwhile. The copy also outran its own uploads.

**What failed.** Giving the topic a `local.retention.bytes` of a quarter of the free space. A disk still filled within 2 s, since nothing leaves it before its upload.

**Fix.** While a topic with a local retention is restored, its uploads are due within a second, and each moves the local start to its end. The copy of a partition waits while
32 MiB of it could be uploaded, and all of a broker's wait at 256 MiB. Records in an open transaction do not count, so the wait cannot hold up their marker.
The records are not called expired: as after a move, tiering cannot be turned off until the local retention has passed them.

**Cost.** Restored records are read from the store. A large restore goes no faster than its uploads, and says so if it has waited for 10 s. One partition of 1.5 GB
took 21 s in a debug build, and at most 102 MB of each disk. A topic without any local retention is kept whole on the disks, as its configs say.

**Test.** `a_restore_of_more_than_the_disks_hold_ends`.
