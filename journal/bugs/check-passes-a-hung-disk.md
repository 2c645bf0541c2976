# `hawser node --check` passed a disk that it had not read

Status: fixed, wrong answer

**How it showed.** By reading. Beside a disk that hangs, the check waited 10 s and exited with 0. That disk might have been another node's, and the search for a second store, which reads the disks in turn, ended at it too.

**Fix.** The check fails, names the disk, and says that the node would start without it.

**Test.** `a_disk_that_hangs_does_not_pass_the_check`.
