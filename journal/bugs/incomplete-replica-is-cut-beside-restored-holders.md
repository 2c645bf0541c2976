# A record is cut from a replica that was still being backfilled, if every holder was restored to just before it

Open. Lost data, and its offset is used again.

**How it showed.** A new replica with a gap had stored the last acknowledged write, but had not heard that it was committed. After a blackout, every holder's disk was restored to the moment before that write. A holder led, and the new replica cut the record.

**Cause.** The disks are what they would be had the power failed while the holders were storing that write. So nothing can detect the restore, and a wait or a skip would hit plain blackouts too. But keeping the record is right in both histories,
and a complete replica that is ahead does keep it, by leading. One with a gap may not lead, since it would count as a holder, and a move could then drop the only replicas that have its gap.

**Fix.** None yet. The winner would have to fetch that tail before it takes a write.

**Tests.** `skips::a_new_replica_that_has_been_a_holder_casts_doubt_on_those_that_it_is_ahead_of` is expected to fail.
