# A disk that was mounted after its broker had started was erased

Status: fixed, lost data

Fixed. Lost data. The review's devices 1.

**How it showed.** Three brokers started on empty mount points that they could write to. Their disks were mounted seconds later, and after the next restart none of them held a record.

**Cause.** Each file was found by its path. The broker had labelled the empty folder, and its next checkpoint went over those of the real disk, whose files were then removed as garbage.

**Fix.** All I/O goes through the descriptor of the locked folder, on controllers too. After each fsync, and once a second, the path must still lead to that folder; otherwise the disk fails, and says to use `hawser disk open`.
The guide to deploying and the unit file now say how to order the service after `nofail` mounts.

**Cost.** Three `stat` calls for each fsync. A broker still cannot tell a writable, empty mount point from a new disk. What it writes there is hidden by the mount, and counts as a failed disk's.
That is no bug: a disk that was emptied or replaced looks just the same, and must be used without an operator. Nothing is lost by it, and a mount point that belongs to root avoids it.

**Tests.** `a_disk_that_is_mounted_over_an_open_one_is_not_touched`, which fails if files are opened by path.

**Review.** Each broker and each controller in turn was started on an empty mount point and mounted over, between writes. Nothing was lost, and `hawser disk open` or a restart healed it.
