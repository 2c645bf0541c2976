# A floor on partitions, or one stray object, refused every restore

Status: fixed, other

Found by testers of restores and of specifications.

**Cause.** The restore tried its configs on a topic of one partition. And the library fails a whole listing at a name such as `a//b`.

**Fix.** It tries the real number. The listing of the store's top is narrowed by the first digits of Hawser's own folders, until no such name is in it.

**Cost.** Sixteen requests or more in place of one, only where there is such a name. One within a cluster's own folder still fails its listing.

**Tests.** `a_restore_is_judged_by_the_policy_with_all_its_partitions` and `a_folder_whose_name_the_library_cannot_hold_hides_no_other`.
