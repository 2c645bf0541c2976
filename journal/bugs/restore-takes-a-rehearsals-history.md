# A restore took what a copy of the cluster did for the original's history

Status: fixed, lost data

**Found by.** A tester of the fixes to tiering.

**How it showed.** A copy of a cluster shortened its retention. It deleted no object, but a restore then succeeded with none of 1,000 records. By reading: the original also took a missing object for one that the copy had swept, and gave its records up.

**Cause.** The copy's manifest continued the original's last one, so there was one history until the original uploaded again.

**Fix.** A process whose cluster is not [the owner](../store-ownership.md) leaves a mark before it writes. Its manifests supersede none of the original's, and show no sweep. The operator chooses, and `--history original` does so for all partitions.
At first an original that a clone had disputed marked itself too, and the partitions that a copy had added were restored. A rereading found both.
A tester found that the marks of a moved cluster outlived the operator's word, so that `original` meant a prefix. A broker that is cleared now removes those of its disks' earlier processes.
And a repeated restore ignored another word after `--history`. It now chooses again, and refuses if that gives another plan, also because the source has gone on.

**Cost.** A cluster that has gone back to a backup or was moved looks the same, until the operator's word.

**Tests.** `a_restore_does_not_take_what_a_copy_did_for_the_originals_history`, `a_deletion_in_a_copy_of_the_cluster_is_a_second_history`, `a_missing_object_does_not_count_as_swept_by_a_copy_of_the_cluster`,
`what_an_original_uploads_beside_a_later_clone_is_still_the_originals_history`, `a_moved_cluster_has_one_history_once_it_is_told_that_it_is_alone`.
