# A retry was stored twice if its leader had lost both files of a page of expired producers

Status: fixed, wrong answer

Fixed. A wrong answer. Found by a reviewer of the fix for K12.

**How it showed.** An archived producer retried the first batch of an epoch other than 0, and it was stored again, although two other replicas had intact archives.
By the same rule, a fenced epoch other than 0 could write at sequence 0.

**Cause.** A producer whose page is lost is refused until it takes a new epoch. Any batch at sequence 0 of an epoch above 0 passes for that.

**Fix.** A leader that finds a page missing answers its producers with a retriable error, and proposes an ISR without itself. As a follower it takes the new leader's whole producer state, and only then rejoins.
The old rule is left for an only replica, and for a page that a leader had to pass on as lost because no in-sync follower could take over.

**Cost.** One change of leader. A follower's request to follow has one more field.

**Tests.** `a_retry_is_stored_once_although_one_replica_has_lost_both_files_of_its_page` was an expected failure, and now also checks the repaired replica. New: `only_a_new_producer_goes_on_once_every_replica_has_lost_its_page`.

**Review.** Tried with one replica down, in `a_lost_page_is_mended_while_a_replica_is_down`. The retry is recognised, and writes go on.
