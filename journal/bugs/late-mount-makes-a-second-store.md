# A late mount left a node with two stores, and its controller did not start again

Status: fixed, other

Fixed. Broken promises P14, P58 and P60. Found by a tester of the operator's tools.

**How it showed.** A node with both roles had its store on a disk other than its first, and started once before that disk was mounted. It made a new store on its first disk. After the runbook's steps all was healthy,
but at any later restart the controller refused to choose between the two. Once that had happened on three nodes, a clean restart left no controller. A rollback to `ab53891`, which looks only on the first disk, did the same.

**Cause.** An empty mount point passed for a disk that had been searched. And two stores, however they came about, needed an operator, who was not told which was the later.

**Fix.** No store is made while a listed disk cannot be written. That cannot help where the mount point can be written, so a controller that finds several stores also uses the one with the latest log, and renames the others.
That is no worse than a restored disk, which every start allows for. Stores of different clusters, or one that cannot be read, are still left to the operator, and `hawser node --check` now reports them.

**Cost.** A node with both roles and no store in sight starts no controller until each disk can be written, or has been taken out of `disks`. That was so already for its first disk, and for one that cannot be read.

**Tests.** `no_second_store_is_made_while_a_disk_is_not_mounted`, `of_two_stores_the_later_is_used_and_the_other_is_kept` and `the_stores_of_two_clusters_are_left_to_the_operator_and_the_check_says_so`, which all fail on the old binary.

**Review.** The first case passes on real processes. So did 2.5 minutes of load in which stores were hidden under writable mount points and nodes were killed, and a start with all three stores hidden. But one store that a symbolic link showed on a second disk was taken for its own rival, and renamed.
