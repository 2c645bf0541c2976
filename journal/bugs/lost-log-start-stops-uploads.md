# A tiered partition uploaded and expired nothing if every node had forgotten its log start offset

Status: fixed, other

**Found by.** The simulator, and then a tester.

**How it showed.** Consumers at the earliest offset got nothing until somebody sent DeleteRecords.

**Cause.** The metadata pointed to objects that had been swept.

**Fix.** A new leader looks for its oldest object. If that is gone and a later manifest starts beyond it, it proposes the start again, but only up to the first object that is left, or to its disk's first record. What the disk still has is uploaded again. The first version of this fix deleted that too, so a backup that was put back to undo a DeleteRecords would have lost the records again.

**Cost.** One read for each new leader.

**Tests.** `records_that_a_backup_has_brought_back_are_uploaded_again_though_their_objects_were_swept`, `a_store_that_is_ahead_of_every_node_deletes_no_new_record`, `a_missing_object_counts_as_swept_only_as_far_as_a_later_manifest_starts`.
