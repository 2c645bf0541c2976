# A group's deletion whose last batch was given up erased the offsets that were committed later

Status: fixed, lost data

Fixed. Lost data. Found by the review by reading (the end of its report on coordinators).

**How it showed.** At the next load, the coordinator finished the deletion again.

**Cause.** Only the deletion's own last tombstone said that it had ended.

**Fix.** Any later record of the group that is not a tombstone says so too.

**Cost.** The offsets whose tombstones were in the lost batch come back.

**Tests.** `a_deletion_whose_last_batch_was_given_up_does_not_erase_later_commits`, which fails without the fix.

**Review.** Read only. A group that is being deleted refuses commits, and writes no record of its owner that would end the deletion early.
