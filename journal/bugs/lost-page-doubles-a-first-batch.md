# A retry is stored twice if its leader has lost both files of a page of expired producers

Open. A wrong answer. Found by a reviewer of the fix for K12.

**How it shows.** An archived producer retries the first batch of an epoch other than 0, and it is stored again, although two other replicas have intact archives.
By the same rule, a fenced epoch other than 0 can write at sequence 0.

**Cause.** A producer whose page is lost is refused until it takes a new epoch. Any batch at sequence 0 of an epoch above 0 passes for that.

**Fix.** None yet. Refusing those too would stop such producers for good. The replica should count its producer state as lost when a read or the scrub finds a page
gone, and copy another replica's, as it does when recovery finds one corrupt in the journal.

**Tests.** `a_retry_is_stored_once_although_one_replica_has_lost_both_files_of_its_page` is expected to fail.
