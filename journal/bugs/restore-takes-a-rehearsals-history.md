# A restore takes what a copy of the cluster did for the original's history

Open.

**Found by.** A tester of the fixes to tiering.

**How it shows.** A copy of a cluster shortens its retention. It deletes no object, but a restore then succeeds with none of 1,000 records.

**Cause.** The copy's manifest continues the original's last one, so there is one history until the original uploads again.

**Design, not tried.** A cluster that is not the owner leaves a mark with its process. A manifest of such a process then does not supersede a base that another wrote, and the operator chooses.

**Test.** `a_deletion_in_a_copy_of_the_cluster_is_a_second_history` is expected to fail.
