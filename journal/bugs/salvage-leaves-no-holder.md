# A salvage left a partition offline, with intact replicas and no holder

Status: fixed, other

Fixed. A stop. Found by the simulator, once it restored a whole site often enough.

**How it showed.** All the controllers were restored to before a partition had moved, and every broker registered with them before its disks had opened. After the salvage all three replicas were behind.

**Cause.** Brokers that had followed the restored controllers were taken to have committed records there, without the replicas that those did not list. But their disks had been refused all along.

**Fix.** A broker does not count for that if every one of its disks has seen a change that the restored controllers lack.

**Cost.** None.

**Tests.** `a_branch_that_refused_its_holders_disks_has_left_no_replica_behind` was seen to fail without the fix.

**Review.** Read, and its test run without the fix. A broker still counts as having served if any disk that the restored controllers list for it is in use there.
