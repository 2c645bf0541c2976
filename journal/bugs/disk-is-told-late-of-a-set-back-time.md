# A record was compacted early if it was written just as the cluster time went back

Status: fixed, lost data

Fixed. Early expiry (P28, P30). The simulator found it as seed 1000001400000302, where a replaced record went after 0.1 s of a lag of 0.6 s.

**Cause.** Controllers that lose decisions may set the cluster time back. A broker stamped new batches by that at once, but told its disks only every 200 ms. Until then they took those batches for old.
Retention could have deleted them too, unless their own timestamps kept them.

**Fix.** A time that has gone back is given to the disks ahead of the step's writes.

**Test.** `a_record_that_is_written_just_as_the_cluster_time_goes_back_is_kept`. It has not been run without the fix.
