# After a return to a backup, two topics shared a folder, and one deleted the other's objects

Status: fixed, lost data

**Found by.** A tester of tiering.

**How it showed.** Restoring `scans` deleted the only copy of `billing`.

**Cause.** A folder was named by the topic's serial number, which a cluster that has gone back gives out again.

**Fix.** The folder's generation is drawn from the brokers' random `boot`s whenever tiering is turned on. Such a cluster also [deletes nothing unasked](copy-of-a-cluster-deletes-objects.md).

**Cost.** It takes feature level 5. Two folders still collide once in four billion times.

**Tests.** `no_two_topics_share_a_folder_after_the_cluster_has_gone_back_to_a_backup`.
