# A disk that hung among slow ones was found late

Status: fixed, other

Fixed. A stall. `a_disk_that_hangs_among_slow_ones_is_found` missed its 2.5 s with the seeds 32, 183 and 252 of 1 to 300.

**Cause.** A disk was given six of its peers' group commits, whose time includes the reservations before them. But it [reports each such step](reservation-passed-for-a-hang.md), so it needs only six steps.

**Fix.** Brokers report both times. Disks are judged by their peers' steps, and followers by whole commits, as before.

**Cost.** One more field in a report, at feature level 3.

**Tests.** `reservations_on_its_peers_disks_are_no_excuse_for_a_disk_that_finishes_nothing`. The story failed with those three seeds before the fix, and passes with each of 1 to 1,200 now.

**Review.** Read, and the overload stories were run with the seeds 1 to 30. Nothing was found. A peer that reports no step is taken at its whole commit, as before.
