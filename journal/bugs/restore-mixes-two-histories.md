# After every node went back to an older image, `hawser restore` silently skipped uploaded records

Status: fixed, wrong answer

Fixed. A wrong answer.

**How it showed.** Records before offset 3000 were deleted. All nodes then went back to an image that ended at 1000, and uploaded up to 4000 anew. A restore into a new cluster began at 3000, not at 1000, and reported nothing.

**Cause.** Both histories share a folder. The restore took the object with the greatest end, and the greatest start in any object's name.

**Fix.** Each head names the one that it was made from. A restore reads all heads, and finds those that none continues. It drops one whose last batch another has too, as a deposed leader leaves it.
If several are left it lists them, and the operator chooses with `--history`. They cannot be ranked: the abandoned one may be longer, start later, and have later cluster times.

A leader whose controllers had forgotten its uploads searched in the same way, and *deleted* its records before the abandoned start. It now takes the history that adjoins its disk's records and has the start that its disk remembers
(`controllers_that_forget_their_uploads_take_no_deletion_from_an_abandoned_history`).

A new folder for a cluster that finds the store ahead of it was not built: it cannot tell that from a deposed leader's late upload.

**Cost.** One small read for each object. A late upload whose start is older than its successor's, or whose offsets have expired, also makes the restore ask.
A partition in which only the abandoned history has uploaded anything shows no fork, and is restored with those records. A damaged last object of either history takes `--accept-loss`, since nothing says whose it was.
At first the topic still got the longer history's configs and number of partitions, which a tester found.

**Tests.** `a_restore_finds_all_that_was_uploaded_after_every_node_went_back` was an expected failure. `a_restore_leaves_the_choice_between_two_histories_to_the_operator`,
`both_histories_are_found_after_a_cluster_went_back_whichever_is_longer_or_starts_later` and `a_deposed_leaders_upload_of_the_same_records_is_no_second_history` are new, as is `a_restore_takes_the_configs_and_partitions_of_the_chosen_history`.
