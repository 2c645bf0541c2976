# A restore took what a copy of the cluster did for the original's history

**Found by.** A tester of the fixes to tiering.

**How it showed.** A copy of a cluster shortened its retention. It deleted no object, but a restore then succeeded with none of 1,000 records. By reading: the original also took a missing object for one that the copy had swept, and gave its records up.

**Cause.** The copy's manifest continued the original's last one, so there was one history until the original uploaded again.

**Fix.** A process whose cluster is not [the owner](../store-ownership.md) leaves a mark before it writes. Its manifests supersede none of the original's, and show no sweep. The operator chooses, and `--history original` does so for all partitions.

**Cost.** A cluster that has gone back to a backup looks the same. A restore asks about each partition to which it has not uploaded since the operator's word.

**Tests.** `a_restore_does_not_take_what_a_copy_did_for_the_originals_history`, `a_deletion_in_a_copy_of_the_cluster_is_a_second_history`, `a_missing_object_does_not_count_as_swept_by_a_copy_of_the_cluster`.
