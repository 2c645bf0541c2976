# One lost upload made a partition's history unreadable, or stopped other topics' uploads

Status: fixed, other

**Found by.** Testers of tiering.

**How it showed.** With the newest object and its spare gone, none of 900 earlier records could be read. With only the object gone, no new topic uploaded.

**Cause.** Every read began at the newest head. A first upload looked for one key of each other topic.

**Fix.** A lost head's place is taken by the newest manifest before it, if there is just one, and the cluster has never run as a copy. The next upload lists the lost offsets under the lost name, so they can be put back. A first upload looks for other topics' folders.

**Cost.** Searches by time wait at the lost offsets, whose times are unknown. In a cluster that has gone back to a backup, a lost head still hides the objects that only it lists, since another history might stand in.

**Tests.** `uploads_that_are_lost_with_their_spare_heads_take_only_their_own_records_until_they_are_put_back`, `another_history_never_stands_in_for_a_lost_upload`, `a_missing_object_stops_no_other_topics_uploads`.
