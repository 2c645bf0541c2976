# After the controllers were restored, records were kept longer by the age of the backup

Status: fixed, other

Fixed. Late expiry, which loses nothing. Found by the simulator's check that what is due does go, about once in 3,000 seeds.

**How it showed.** Restored controllers go on from the cluster time in their backup, so every record since has a stamp in the future. Those records
expired one by one as the cluster time reached their stamps again.

**Cause.** A disk dates a stamp from the future by when it first saw it. But retention looks only at the oldest segment, and each later one was no longer
in the future when its turn came. A leader gap that had been merged with another could stay in the future too, and delay new records by its length.

**Fix.** A disk looks at all of a replica's segments when it opens, when the cluster time goes back or is adjusted, and when the leader changes. The dates
go by offsets alone, and are dropped when the deletion or replacement of the log is applied. No leader gap ends after the newest does.

**Cost.** One pass over a replica's list of segments on each of those occasions.

**Tests.** `after_the_cluster_time_is_set_back_every_segment_expires_within_one_retention` fails without the fix.
`no_gap_reaches_beyond_the_next_leader_once_the_cluster_time_is_set_back` and `a_new_log_does_not_inherit_the_dates_of_the_one_whose_offsets_it_uses_again` are new.

**Review.** It did not hold if [the cluster time went back twice](date-outlives-a-second-restore.md), which is fixed. Reading found no way for a date to make a record
expire early.
