# `hawser remove-disk` said that an emptied disk was working

Status: fixed, other

Fixed. A misleading refusal. Found by a tester who followed the runbooks.

**How it showed.** After a blackout a broker came back with an empty disk. `hawser remove-disk` of that path said that it "was working when it was last heard of", and the partitions stayed offline.

**Cause.** The command passed over replaced disks, so it named the empty one that is in use there now.

**Fix.** If the status lists one replaced disk at the path, beside its working successor, the replaced one is meant.

**Test.** `a_disk_that_an_empty_one_has_replaced_is_removed_and_not_its_successor`.
