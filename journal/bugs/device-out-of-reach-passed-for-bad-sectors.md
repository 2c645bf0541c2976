# A device that could read nothing had all its batches taken for corrupt

Status: fixed, lost data

Fixed. Lost data, on the last replica. Found by a reviewer of the fix for [unreadable sectors](unreadable-sector-failed-its-disk.md), which caused it.

**How it showed.** When every read of written data failed, as behind a loose cable, the disk did not fail. Its blocks read as zeros, so intact batches could become gaps.
Also, `hawser disk dump --salvage` stopped at a disk on which the first block of every file was bad.

**Cause.** A block counts as bad only if the device can read another. The first file that was tried for that is `standby`, whose space is reserved and never written. The kernel returns zeros for such space
without asking the device: on ext4, the device's count of reads did not move.

**Fix.** Only a block with something other than zeros counts, and the first two of each file are tried.

**Cost.** A few more reads for each bad sector.

**Tests.** `space_that_is_only_reserved_does_not_show_that_the_device_can_read` and `the_first_block_of_the_only_file_may_be_bad`, which both fail without the fix.

**Review.** Read only. If the probe finds only zeros, the disk fails with nothing given up, which is the safe side.
