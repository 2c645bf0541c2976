# One large batch slowed every writer of a nearly full disk

Status: fixed, other

Fixed. Found by a tester.

**Cause.** Each retry of a batch beyond the credit made its leader's disk count as full for 2 s.

**Fix.** That happens at most once a minute, so that the leader still moves to a disk with more space. In between only that batch is refused.

**Test.** `retries_of_a_batch_that_fits_on_no_disk_hold_up_no_smaller_ones`.
